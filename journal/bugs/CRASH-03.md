# CRASH-03: A time zone of the host blocked DDL or every start

**Found by.** An independent test of overload and unusual input.

**Symptom.** After `CREATE TABLE` with a zone that only one host had, the other nodes could not follow the catalog. If all hosts lost the zone, no
node started.

**Cause.** `time.LoadLocation` prefers the host's files to `time/tzdata`, and the decoding of a stored type looked its zone up.

**Fix.** The executable embeds the database and prefers it. DDL refuses any other zone in a new type or expression. Stored types decode without a
lookup. An existing table with a zone of the host works where the file exists; elsewhere its reads and inserts get an error, and `DROP COLUMN`,
`REMOVE TTL` and `DROP TABLE` work. Both states that 9e569eb can leave were repaired that way on real processes.

**Other attempts.** The first version let `ADD COLUMN ... DEFAULT toHour(time)` reach the unknown zone, and panic. DDL now checks the zones before it
compiles.

**Cost and limits.** `zoneinfo.zip` (408 kB) is in the repository, and needs an update when rules change. A host's newer rules no longer apply.

**Tests.** `TestTablesUseOnlyEmbeddedTimeZones` and `TestStoredUnknownTimeZoneCanBeRemoved`. Both fail on 9e569eb.
