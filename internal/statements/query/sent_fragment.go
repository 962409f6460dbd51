package query

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"lodestone.example/lodestone.git/internal/replica/peer"
)

// sentFragmentMethod is the caller's side of fragmentMethod.
var sentFragmentMethod = peer.NewStreamMethod[sentFragment](fragmentMethodName).WithClass(peer.QueryClass)

// sentFragment has the encoding of a fragment. Its raw fields hide those that are equal for all targets, and so are encoded only once.
type sentFragment struct {
	fragment
	Session       sentSession
	Source, Steps cbor.RawMessage
}

type sentSession struct {
	session
	Settings cbor.RawMessage
}

// encodeSharedFields returns a sentFragment with only its raw fields.
func (f *fragment) encodeSharedFields() (shared sentFragment, _ error) {
	var errs [3]error
	shared.Source, errs[0] = planEncoder.Marshal(&f.Source)
	shared.Steps, errs[1] = planEncoder.Marshal(f.Steps)
	shared.Session.Settings, errs[2] = planEncoder.Marshal(&f.Session.Settings)
	return shared, errors.Join(errs[:]...)
}

// openFragment sends f, which has the source, the steps and the settings of the target, to the replica of a.
func (a *attempt) openFragment(f *fragment) (*peer.Stream, error) {
	sent, err := a.target.getSharedFields()
	if err != nil {
		return nil, err
	}
	sent.fragment, sent.Session.session = *f, f.Session
	return sentFragmentMethod.Open(a.ctx, a.target.config.PeerClient, a.nodeName, &sent)
}
