package window

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// SeparateOlderRecords gives each of writes that has no keys a digest that no insert has, if block is a client's insert without a token.
// Such a record is from 7db1556 or 9e569eb, and can match a distinct insert. The operator has confirmed that no client retries it.
func SeparateOlderRecords(block manifest.Block, writes []manifest.BlockWrite) {
	for index := range writes {
		if keys := &writes[index].Keys; block.Window != (manifest.Window{}) && *keys == (schema.InsertKeys{}) {
			keys.ValueDigest = schema.Digest{1}
		}
	}
}
