# WRONG-984: a backslash before a tab or a line feed made TSV follow the rules of CSV

- **Found by:** A model that wrote none of the code, as a lead. It was then reproduced on real processes, against ClickHouse.
- **How it showed:** The valid input `1<TAB>a<TAB>b\<LF>` stored `b\`, where ClickHouse stores `b` and a line feed. As the last of several rows it was refused as truncated. If further rows followed such a first row, ClickHouse refused the input, but all rows were stored without their quotes and with undecoded escapes.
- **Cause:** The reader adds a final line feed only if the last byte is none, and took an escaped one for a line end. The first row was then invalid, and the search for another layout accepted CSV with tabs.
- **Fix:** An escaped final line feed is followed by a line end, also in a Kafka message. The search skips a layout that only splits an escape.
- **Unchanged:** CRLF is a line end also after a backslash, so that value keeps its backslash. ClickHouse reads an escaped carriage return there, or refuses the file.
- **Cost:** Raw text whose first row has a field that ends in a backslash gets code 117, and needs `TSVRaw`. Stored rows are not repaired, because nothing identifies them.
- **Test:** `TestBackslashBeforeSeparatorKeepsRulesOfTabSeparated`.

**A regression,** found by a tester: if a quoted header selected the rules of CSV, the added line feed became an empty row. The reader now skips it if the last row has not needed it.
