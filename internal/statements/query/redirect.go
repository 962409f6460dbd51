package query

import "slices"

// A coordinator does not know the loads of other shards. So the first replica that it asks can name a faster one instead.

// redirectError ends an attempt whose replica has named another.
type redirectError struct{ nodeName string }

func (e redirectError) Error() string { return "redirected to " + e.nodeName }

// allowRedirect lets the first attempt of t be redirected, unless it is bound to a state or has to send data first.
func (t *target) allowRedirect() {
	if len(t.candidates) > 0 && t.fragment.Source.Table != nil && t.pin.state == nil && len(t.data) == 0 {
		t.candidates[0].mayRedirect = true
	}
}

// findRedirect returns the replica that should run f in place of this node, or "".
func (e *Executor) findRedirect(f *fragment) string {
	if !f.MayRedirect || e.config.FindFasterReplica == nil {
		return ""
	}
	return e.config.FindFasterReplica()
}

// followRedirect tries fasterName next, unless that is suspected or has been tried, and slowerName after it.
func (t *target) followRedirect(slowerName, fasterName string) {
	t.candidates = slices.Insert(t.candidates, 0, candidate{nodeName: slowerName})
	if index := slices.Index(t.candidates, candidate{nodeName: fasterName}); index > 0 && !t.isSuspected(fasterName) {
		t.candidates = slices.Insert(slices.Delete(t.candidates, index, index+1), 0, candidate{nodeName: fasterName})
	}
}
