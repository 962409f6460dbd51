package part

// Format versions 1 to 4 of a part differ only in the insert record, to which each has appended fields.
var insertBytesByVersion = [...]int64{1: 52, 2: 69, 3: 77, formatVersion: insertBytes, inlineFormatVersion: insertBytes}

// getInsertBytes returns the stored size of one insert record.
func (f *footer) getInsertBytes() int64 { return insertBytesByVersion[f.version] }

// readInsert parses the record at the start of data. A field that its version lacks is 0, except for TableVersion.
func (f *footer) readInsert(data []byte) (insert Insert, isValid bool) {
	var record [insertBytes]byte
	copy(record[:], data[:f.getInsertBytes()])
	insert, isValid = parseInsert(&record, f.streamNames)
	if f.version == 1 {
		insert.TableVersion = f.summary.TableVersion
	}
	return insert, isValid
}
