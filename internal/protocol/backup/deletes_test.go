package backup

import (
	"fmt"
	"strings"
	"testing"
)

// makeDelete returns a delete of a table named t. The ID of its condition is its name in the tests.
func makeDelete(conditionID, clusterID, tableUUID string, version uint64) Delete {
	return Delete{DeleteID: MakeDeleteID(tableUUID, version, conditionID), TableName: "t", ClusterID: clusterID, IsFromClone: clusterID == "clone"}
}

func TestSelectDeletes(t *testing.T) {
	earlier, original := makeDelete("earlier", "origin", "u", 3), makeDelete("original", "origin", "u", 6)
	original.PreviousVersion, original.PreviousConditionID = 3, "earlier"
	cloned, tested := makeDelete("cloned", "clone", "u", 6), makeDelete("tested", "test", "restored", 9)
	// The original has returned to old copies of its disks, and has used a version again.
	repeatedVersion := makeDelete("repeated", "origin", "u", 4)
	inherited, successor := original, makeDelete("successor", "origin", "u", 8)
	inherited.ClusterID, inherited.IsFromClone = "clone", true
	successor.PreviousVersion, successor.PreviousConditionID = 6, "original"
	version4, version4OfTest := makeDelete("version4", "", "u", 6), makeDelete("version4-test", "", "restored", 9)

	for name, test := range map[string]struct {
		clusterID               string
		isVersion4Backup        bool
		own, recorded, expected []Delete
		chosenIDs               []string
		result                  string
	}{
		"origin ignores other clusters":     {clusterID: "origin", recorded: []Delete{cloned, original, tested}, result: "original"},
		"origin applies a chosen cluster":   {clusterID: "origin", recorded: []Delete{cloned, original, tested}, chosenIDs: []string{"test"}, result: "original tested"},
		"clone applies both":                {clusterID: "clone", recorded: []Delete{cloned, original}, result: "cloned original"},
		"inherited delete applies once":     {clusterID: "clone", recorded: []Delete{inherited, original}, result: "original"},
		"third cluster cannot tell":         {clusterID: "new", recorded: []Delete{cloned, original, tested}, result: `clusters ["clone" "test"]`},
		"third cluster chooses none":        {clusterID: "new", recorded: []Delete{cloned, original, tested}, chosenIDs: []string{}, result: "original"},
		"third cluster applies the origin":  {clusterID: "new", recorded: []Delete{earlier, original}, result: "original"},
		"repeated version follows":          {clusterID: "origin", recorded: []Delete{repeatedVersion}, result: "repeated"},
		"gap":                               {clusterID: "new", recorded: []Delete{successor}, result: "lacks the record of the DELETE at version 6"},
		"clone does not fill a gap":         {clusterID: "origin", recorded: []Delete{cloned, successor}, result: "lacks the record of the DELETE at version 6"},
		"lost end":                          {clusterID: "new", recorded: []Delete{original}, expected: []Delete{successor}, result: "lacks the record of the DELETE at version 8"},
		"lost end of an ignored cluster":    {clusterID: "origin", recorded: []Delete{original}, expected: []Delete{tested}, result: "original"},
		"version 4 in a new cluster":        {clusterID: "new", isVersion4Backup: true, recorded: []Delete{version4, version4OfTest}, result: "version4 version4-test"},
		"version 4 in the origin":           {clusterID: "origin", isVersion4Backup: true, own: []Delete{version4}, recorded: []Delete{version4, version4OfTest}, result: "version4"},
		"version 4 that the catalog lacks":  {clusterID: "origin", isVersion4Backup: true, recorded: []Delete{version4}, result: `clusters ["unknown"]`},
		"version 4 has hidden an own one":   {clusterID: "origin", isVersion4Backup: true, own: []Delete{original}, recorded: []Delete{version4}, expected: []Delete{original}, result: "lacks the record"},
		"version 4 backup, upgraded origin": {clusterID: "new", isVersion4Backup: true, recorded: []Delete{cloned, earlier, original}, chosenIDs: []string{}, result: "original"},
	} {
		restore := Restore{
			Horizon: NewHorizon("origin", "u", "t", 5, []DeleteID{earlier.DeleteID}), ClusterID: test.clusterID, IsOrigin: test.clusterID == "origin",
			OwnDeletes: map[DeleteID]bool{}, ChosenClusterIDs: test.chosenIDs, Recorded: test.recorded, Expected: test.expected,
		}
		if test.isVersion4Backup {
			restore.Horizon = NewHorizon("", "u", "t", 5, nil)
		}
		for _, d := range test.own {
			restore.OwnDeletes[d.DeleteID] = true
		}
		indexes, err := restore.SelectDeletes()
		var names []string
		for _, index := range indexes {
			names = append(names, test.recorded[index].ConditionID)
		}
		if actual := strings.Join(names, " "); actual != test.result && (err == nil || !strings.Contains(fmt.Sprint(err), test.result)) {
			t.Errorf("%s: deletes %q and error %v, expected %q", name, actual, err, test.result)
		}
	}
}
