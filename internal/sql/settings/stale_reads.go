package settings

import "strings"

// StaleReads says when a query may use data that no leader has confirmed.
type StaleReads uint8

// The values of fallback_to_stale_replicas_for_distributed_queries.
const (
	StaleReadsWithoutRegistry StaleReads = iota // auto
	StaleReadsNever                             // 0
	StaleReadsAlways                            // 1
)

var staleReadsType = valueType[StaleReads]{
	name: "BoolAuto",
	parse: func(text string) (StaleReads, error) {
		if strings.EqualFold(text, "auto") {
			return StaleReadsWithoutRegistry, nil
		}
		if isAllowed, err := boolType.parse(text); err != nil || !isAllowed {
			return StaleReadsNever, err
		}
		return StaleReadsAlways, nil
	},
	format: func(value StaleReads) string { return [...]string{"auto", "0", "1"}[value] },
}

// GetStaleReads returns FallbackToStaleReplicas, unless SelectSequentialConsistency overrides it.
func (s *Settings) GetStaleReads() StaleReads {
	if s.SelectSequentialConsistency {
		return StaleReadsNever
	}
	return s.FallbackToStaleReplicas
}
