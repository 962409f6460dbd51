package textvalue

import "testing"

func TestOnlyPlausibleDateIsAmbiguousUnixTime(t *testing.T) {
	for text, expected := range map[string]bool{
		"20240131": true, "18991230": true, "22991231": true, "99991231": true, "20240131100000.5": true, "18991230000000": true,
		"10000101": false, "86400101": false, "31530101.5": false, "20240132": false,
	} {
		if actual := IsAmbiguousUnixTime([]byte(text)); actual != expected {
			t.Errorf("%s is ambiguous: %v, expected %v", text, actual, expected)
		}
	}
}
