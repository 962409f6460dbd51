package ddl

import (
	"bytes"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestStoredUnknownTimeZoneCanBeRemoved(t *testing.T) {
	c := newTestCatalog(t)
	entry, err := c.plan(t, c.state, "CREATE TABLE t (id DateTime, time DateTime('Iceland')) ORDER BY id TTL toDate(id, 'Iceland')")
	require.NoError(t, err)
	stored, err := DecodeChange(bytes.ReplaceAll(entry.Change.Encode(), []byte("Iceland"), []byte("HostZone")))
	require.NoError(t, err)
	c.state = c.state.Apply(stored)
	require.Contains(t, fmt.Sprint(c.execute(t, "ALTER TABLE t ADD COLUMN hour DEFAULT toHour(time)")), "column time", "unknown time zone")
	require.NoError(t, c.execute(t, "ALTER TABLE t DROP COLUMN time, REMOVE TTL"))
}
