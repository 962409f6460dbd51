package inventory

import (
	"github.com/fxamacker/cbor/v2"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// fileArray is a File without a DeleteVersion in a call. Any other File is its name, because an array cannot grow.
type fileArray struct {
	_            struct{} `cbor:",toarray"`
	Partition    string
	Min, Max     uint64
	Level        uint32
	RowCount     uint64
	AttemptIDSum uint64
	Epoch        manifest.Epoch
}

// MarshalCBOR implements cbor.Marshaler.
func (f File) MarshalCBOR() ([]byte, error) {
	if f.DeleteVersion != 0 {
		return cbor.Marshal(f.FileName())
	}
	return cbor.Marshal(fileArray{Partition: f.Partition, Min: f.Min, Max: f.Max, Level: f.Level, RowCount: f.RowCount, AttemptIDSum: f.AttemptIDSum, Epoch: f.Epoch})
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (f *File) UnmarshalCBOR(data []byte) error {
	var array fileArray
	err := cbor.Unmarshal(data, &array)
	*f = File{Partition: array.Partition, Min: array.Min, Max: array.Max, Level: array.Level, RowCount: array.RowCount, AttemptIDSum: array.AttemptIDSum, Epoch: array.Epoch}
	if name := ""; err != nil && cbor.Unmarshal(data, &name) == nil {
		if parsed, isValid := ParseFileName(name); isValid {
			*f, err = parsed, nil
		}
	}
	return err
}
