package backups

func testRenamedViewKeepsTokens(f *fixture) {
	f.runStatements("CREATE TABLE tokens.events "+eventColumns, "CREATE TABLE tokens.input AS tokens.events ENGINE = Null",
		"CREATE MATERIALIZED VIEW tokens.events_view TO tokens.events AS SELECT * FROM tokens.input",
		"CREATE MATERIALIZED VIEW tokens.owner ORDER BY id AS SELECT id FROM tokens.input")
	f.insertBatches("tokens.input", 0, 3)
	expected := f.runQuery("SELECT count(), count() FROM tokens.events")
	f.runStatements("BACKUP DATABASE tokens TO Disk('local', 'tokens')", "RESTORE DATABASE tokens AS tokens_copy FROM Disk('local', 'tokens')",
		"BACKUP DATABASE tokens_copy TO Disk('local', 'tokens_copy')", "RESTORE DATABASE tokens_copy AS tokens_last FROM Disk('local', 'tokens_copy')")
	for _, database := range []string{"tokens_copy", "tokens_last"} {
		f.insertBatches(database+".input", 0, 3)
		f.requireResult("SELECT count(), (SELECT count() FROM "+database+".owner) FROM "+database+".events", expected)
	}
}
