# Bugs

Each file says how a bug was found, its cause, its fix, what that costs, and its test. The [known issues](../../docs/known-issues.md) list what is open. A file describes its time, and a later [decision](../README.md) can have closed what it leaves open.
A class is that of the first report. A bug with several causes can have several files.

## Lost or changed rows

- [LOSS-01](LOSS-01.md): A node that missed an ALTER saved other values than were sent
- [LOSS-02](LOSS-02.md): A distant TTL wrapped, and deleted rows
- [LOSS-03](LOSS-03.md): ADD COLUMN rebound a tuple field
- [LOSS-04](LOSS-04.md): SYNC REPLICA succeeded while a drop was undecided
- [LOSS-05](LOSS-05.md): One failed read deleted the staged file of a saved insert
- [LOSS-06](LOSS-06.md): The upgrade expired rows that were older than the TTL's column
- [LOSS-07](LOSS-07.md): The upgrade changed the values of an added column
- [LOSS-08](LOSS-08.md): Overlapping FREEZE statements deleted each other's files
- [LOSS-09](LOSS-09.md): Backups that succeeded without their rows
- [LOSS-10](LOSS-10.md): An export changed values, or could not be loaded
- [LOSS-11](LOSS-11.md): A repeated token discarded a value in an added column
- [LOSS-12](LOSS-12.md): An equal insert was discarded after its window, or after the columns were reordered
- [LOSS-13-backup](LOSS-13-backup.md): ATTACH BACKUP took distinct equal inserts for one
- [LOSS-13b](LOSS-13b.md): Salvage deleted an insert without a token that the other branch also had
- [LOSS-14-repeat](LOSS-14-repeat.md): Part of an insert counted as all of it
- [LOSS-14b](LOSS-14b.md): Salvage deleted the last copy of rows whose retry had moved
- [LOSS-15](LOSS-15.md): After a connection reset, clickhouse-connect saved only the end of a file
- [LOSS-16](LOSS-16.md): Loads succeeded without their data
- [LOSS-17](LOSS-17.md): A schedule lacked a saved block
- [LOSS-18](LOSS-18.md): An old disk, an empty disk and a wipe forked a shard without a flag
- [LOSS-19](LOSS-19.md): Other clients of etcd hid a snapshot restore
- [LOSS-20](LOSS-20.md): A rollback of etcd's directories forked a shard although another had seen it
- [LOSS-21](LOSS-21.md): A flipped bit in the newest write-ahead log removed synced entries
- [LOSS-22](LOSS-22.md): --abandon-ddl destroyed values, and let a shard start empty
- [LOSS-23](LOSS-23.md): Salvage hid saved rows, and left detached ones on one disk
- [LOSS-24](LOSS-24.md): JSON and typed strings were stored with other values
- [LOSS-25](LOSS-25.md): A constructed hash collision is discarded
- [LOSS-26](LOSS-26.md): A restart deleted the rows of an acknowledged ATTACH BACKUP
- [LOSS-27](LOSS-27.md): A crash between the renames into salvage/ split an insert
- [LOSS-28](LOSS-28.md): A transient EIO set the intact last copy aside for ever
- [LOSS-29](LOSS-29.md): A replica without its journal deleted a saved staged file after --assume-lost
- [LOSS-30](LOSS-30.md): A restore from parts restarted every deduplication window
- [LOSS-31](LOSS-31.md): Parts of 7db1556 that precede 32 partition operations
- [LOSS-32](LOSS-32.md): FREEZE removed a detached partition from its backup
- [LOSS-33](LOSS-33.md): A load that overlapped a drop kept an outdated table version
- [LOSS-34](LOSS-34.md): A reload after a corrected TTL succeeded and stored nothing
- [LOSS-35](LOSS-35.md): A load after a mistaken TTL confused equal inserts
- [LOSS-36](LOSS-36.md): A row of a repeated upload was taken for its header
- [LOSS-37](LOSS-37.md): Loads skipped the values of a column, and client.command doubled rows
- [LOSS-38](LOSS-38.md): A default stored a value outside its type, and the export was refused
- [LOSS-39](LOSS-39.md): The value of an added MATERIALIZED column was discarded as a duplicate
- [LOSS-40](LOSS-40.md): Loads skipped an inner tuple, and the fields of an array of tuples
- [LOSS-41](LOSS-41.md): --assume-lost began an empty history without recording the loss
- [LOSS-42](LOSS-42.md): --assume-lost deleted the last copy of rows that a backup had returned
- [LOSS-43](LOSS-43.md): A dotted key inside the object of a tuple was skipped
- [LOSS-44](LOSS-44.md): Refusals of one insert stopped the deduplication clock of all
- [LOSS-45](LOSS-45.md): A JSON array that started with null was skipped with its objects
- [LOSS-46](LOSS-46.md): An interrupted copy of a backup loaded as a complete one
- [LOSS-47](LOSS-47.md): A nested NULL date became local midnight
- [LOSS-48](LOSS-48.md): A read error of standard input counted as its end
- [LOSS-49](LOSS-49.md): The staged files of a saved insert counted as an incomplete transfer
- [LOSS-50](LOSS-50.md): Equal inserts of two users counted as one despite DEFAULT currentUser()
- [LOSS-51](LOSS-51.md): An omitted default that derived from now() was outside the hash
- [LOSS-52](LOSS-52.md): A backup omitted the detached parts that its replica lacked
- [LOSS-53](LOSS-53.md): The TTL deleted a row whose default overflowed for its session
- [LOSS-54](LOSS-54.md): Inserts that differed in a skipped field counted as one
- [LOSS-55](LOSS-55.md): A retry with the same partitions but other rows in them doubled and lost rows
- [LOSS-56](LOSS-56.md): A repeated token discarded a value that only a dropped type equated
- [LOSS-57](LOSS-57.md): The return of voided rows restarted their deduplication window
- [LOSS-58](LOSS-58.md): A backup's file with the content of another part loaded without an error
- [LOSS-59](LOSS-59.md): The TTL no longer recognized a default that 9e569eb had wrapped
- [LOSS-60](LOSS-60.md): A reloaded insert took the window of an equal one
- [LOSS-65](LOSS-65.md): A foreign registry replaced the history of intact replicas
- [LOSS-66](LOSS-66.md): `status` was healthy on a replaced node without parts
- [LOSS-67](LOSS-67.md): `FREEZE` succeeded with a corrupt part
- [LOSS-68](LOSS-68.md): clickhouse-go reported success without the flushed rows of a batch
- [LOSS-71](LOSS-71.md): The runbook's export and load lost rows that were exempt from the TTL
- [LOSS-69](LOSS-69.md): A lagging node made clickhouse-go omit the value of an added column
- [LOSS-70](LOSS-70.md): A script stored its next statement as rows of inline data
- [LOSS-72](LOSS-72.md): The staged file of a refused replay was the last copy
- [LOSS-200](LOSS-200.md): A void kept a merged file that lacked an insert of its range
- [LOSS-201](LOSS-201.md): The insert queue acknowledges a token with other values, and its rows stay outside the table
- [LOSS-202](LOSS-202.md): A replaced process counted again after its peers had restarted
- [LOSS-203](LOSS-203.md): A DELETE in a test cluster applied to later restores of the original backups
- [LOSS-204](LOSS-204.md): A failed first batch of a stream left no gap
- [LOSS-205](LOSS-205.md): An incremental backup succeeded on a damaged base
- [LOSS-206](LOSS-206.md): A truncation of Kafka's log went unnoticed after SKIP STREAM or a forced restore
- [LOSS-207](LOSS-207.md): Two lost journals could fork a shard whose checkpoint was partial
- [LOSS-208](LOSS-208.md): A retry was told that its rows are saved, although a forced restore had lost some
- [LOSS-211](LOSS-211.md): A first row of strings was taken for a header
- [LOSS-212](LOSS-212.md): A staged last copy was deleted after a void
- [LOSS-300](LOSS-300.md): A TTL with coalesce made its table unreadable at the first expiry
- [LOSS-301](LOSS-301.md): A DELETE whose condition needs over 256 MiB made its table unreadable
- [LOSS-302](LOSS-302.md): ADD COLUMN checked its default on visible rows, and computed it on stored ones
- [LOSS-303](LOSS-303.md): A clone's DELETE removed rows from restores of the original's backups
- [LOSS-304](LOSS-304.md): BACKUP took S3's 409 for a written object
- [LOSS-305](LOSS-305.md): A Kafka view that started at its group's offset skipped or doubled messages
- [LOSS-306](LOSS-306.md): After two unclean elections of Kafka, messages were skipped
- [LOSS-307](LOSS-307.md): system.streams omits a stream, and two Null tables share their offsets
- [LOSS-308](LOSS-308.md): A retry into a Null table gets a permanent error, and one view never gets its rows
- [LOSS-309](LOSS-309.md): No documented RESTORE returned the rows of a view whose Kafka table has a password
- [LOSS-310](LOSS-310.md): The size guard of drops let a large table go
- [LOSS-404](LOSS-404.md): The TTL removed rows after SYSTEM STOP MERGES had returned
- [LOSS-409](LOSS-409.md): MODIFY COLUMN made the TTL delete saved rows
- [LOSS-451](LOSS-451.md): An insert without a token was a duplicate of a salvaged one whose rows were deleted
- [LOSS-474](LOSS-474.md): RESTORE applied a DELETE that was older than the backup
- [LOSS-500](LOSS-500.md): A reissued delete removes all rows of a part that lacks its column
- [LOSS-501](LOSS-501.md): A TTL expires the rows whose former default has failed
- [LOSS-510](LOSS-510.md): A node with an older catalog dropped a table above the limit
- [LOSS-522](LOSS-522.md): system.streams showed the offsets of another stream under the name of a view
- [LOSS-566](LOSS-566.md): One row with large defaults makes its table unreadable
- [LOSS-567](LOSS-567.md): A TTL expires a row whose default has exceeded the limits
- [LOSS-811](LOSS-811.md): A `read-write` user could give up the messages of a Kafka view
- [LOSS-870](LOSS-870.md): A moved stream hid its lost start
- [LOSS-921](LOSS-921.md): Two concurrent backups to one path of a directory could both succeed
- [LOSS-922](LOSS-922.md): FREEZE on a node that had missed DDL made an incomplete backup
- [LOSS-925](LOSS-925.md): The incremental backup of a clone took a file with the deletes of its original
- [LOSS-935](LOSS-935.md): A table that an isolated pair had missed started an empty history
- [LOSS-946](LOSS-946.md): DROP VIEW beside inserts removed rows that queries had returned
- [LOSS-947](LOSS-947.md): A forced catalog that gave up the end of a RESTORE deleted later inserts

## Doubled rows and wrong answers

- [WRONG-01](WRONG-01.md): A failover under LIMIT repeated and omitted rows
- [WRONG-02](WRONG-02.md): clickhouse-connect took a cut result for a complete one
- [WRONG-03](WRONG-03.md): A node's second attempt brought rows back after a drop
- [WRONG-04](WRONG-04.md): A backup statement ran after its timeout
- [WRONG-05](WRONG-05.md): An insert that got HTTP 400 had stored rows
- [WRONG-06](WRONG-06.md): The wait for the catalog used up the deduplication window
- [WRONG-07](WRONG-07.md): A retry with the same bytes was doubled after an ALTER
- [WRONG-08](WRONG-08.md): The upgrade from 7db1556 ended the deduplication window
- [WRONG-09](WRONG-09.md): One run of lodestone sql stored its standard input twice
- [WRONG-10](WRONG-10.md): ATTACH BACKUP doubled a rewritten partition
- [WRONG-11](WRONG-11.md): DROP TABLE IF EXISTS hid a pending drop
- [WRONG-12](WRONG-12.md): An HTTP session expired during its own request
- [WRONG-13](WRONG-13.md): A trailing SETTINGS clause let INSERT SELECT save a partial result
- [WRONG-14](WRONG-14.md): Inserted values changed silently
- [WRONG-15](WRONG-15.md): Defaults and VALUES lacked their node and user
- [WRONG-16](WRONG-16.md): Four wrong answers of joins
- [WRONG-17](WRONG-17.md): Four wrong answers of GROUP BY, UNION, LIMIT and WITH FILL
- [WRONG-18](WRONG-18.md): One call of rand() had several values in a row
- [WRONG-19](WRONG-19.md): IN with another type, <=>, and small differences of functions
- [WRONG-20](WRONG-20.md): Expired rows returned
- [WRONG-21](WRONG-21.md): A stale read showed a state that the shard never had
- [WRONG-22](WRONG-22.md): A file with another part's content was served
- [WRONG-23](WRONG-23.md): A retry with map entries in another order was doubled
- [WRONG-24](WRONG-24.md): An interrupted write corrupted a native result
- [WRONG-25](WRONG-25.md): SETTINGS in a nested UNION, and ONLY JOIN
- [WRONG-26](WRONG-26.md): A native retry was doubled after ADD COLUMN, and any retry after 65 dropped columns
- [WRONG-27](WRONG-27.md): sum(cost / 1000) was 0
- [WRONG-28](WRONG-28.md): lodestone sql doubled piped VALUES with now()
- [WRONG-29](WRONG-29.md): The prompt removed tabs, and a half-closed native connection got a truncated success
- [WRONG-30](WRONG-30.md): An epoch from a fast clock defeated a later forced restore
- [WRONG-31](WRONG-31.md): A clock step on the leader doubled a retry
- [WRONG-32](WRONG-32.md): An outage with code 285 used up the deduplication window
- [WRONG-33](WRONG-33.md): Two processes of a node confirmed an old read, or both exited
- [WRONG-34](WRONG-34.md): Three results of lost evidence
- [WRONG-35](WRONG-35.md): clickhouse-connect reported a refusal for saved rows
- [WRONG-36](WRONG-36.md): A power loss undid the removals of FREEZE and UNFREEZE
- [WRONG-37](WRONG-37.md): An outage of another shard doubled a retry without a token
- [WRONG-38](WRONG-38.md): Four more ways in which ATTACH BACKUP doubled a rewritten partition
- [WRONG-39](WRONG-39.md): ATTACH BACKUP between an insert and its retry doubled it
- [WRONG-40](WRONG-40.md): A float for a DateTime64 was refused or stored as another time
- [WRONG-41](WRONG-41.md): Code 210 said "nothing was saved" for saved rows
- [WRONG-42](WRONG-42.md): clickhouse-connect took a cut result of small blocks for a complete one
- [WRONG-43](WRONG-43.md): An ANY JOIN in a right subquery depended on the order of AND
- [WRONG-44](WRONG-44.md): Two fixes of the planner changed right answers
- [WRONG-45](WRONG-45.md): Five more retries without a token were doubled
- [WRONG-46](WRONG-46.md): An older backup doubled a partition after the load of a newer one
- [WRONG-47](WRONG-47.md): A second change of the TTL let salvage return expired rows
- [WRONG-48](WRONG-48.md): A retry was doubled after the drop of a session default that reads a column
- [WRONG-49](WRONG-49.md): An extraction took a voided attempt for its retry
- [WRONG-50](WRONG-50.md): Floats were refused for resembling a date in any year
- [WRONG-51](WRONG-51.md): clickhouse-connect takes a response that is cut in its headers for an empty result
- [WRONG-52](WRONG-52.md): Full disks ended the window of a large insert
- [WRONG-53](WRONG-53.md): An outage of the source ended the window of INSERT ... SELECT
- [WRONG-54](WRONG-54.md): A query read one table at two positions
- [WRONG-55](WRONG-55.md): sum(cost / 1000 * 1.19) was 0
- [WRONG-56](WRONG-56.md): An automatic retry of a load undid a drop
- [WRONG-57](WRONG-57.md): A forced load doubled a retry after an assumed loss
- [WRONG-58](WRONG-58.md): The hash of an omitted default depended on the batches
- [WRONG-59](WRONG-59.md): A partial retry lost its content ID
- [WRONG-60](WRONG-60.md): A token in the SETTINGS of a subquery was ignored
- [WRONG-61](WRONG-61.md): The staging marker was removed before its files
- [WRONG-62](WRONG-62.md): A conversion to a common type kept the time zone of its source
- [WRONG-63](WRONG-63.md): A new column was computed with the functions of 9e569eb
- [WRONG-64](WRONG-64.md): A Parquet TIME became a bare number in a string column
- [WRONG-66](WRONG-66.md): An empty setting removed the token of a file
- [WRONG-67](WRONG-67.md): The shell replaced the user's fallback token
- [WRONG-68](WRONG-68.md): The indentation after FORMAT became a row
- [WRONG-69](WRONG-69.md): A Unix time was read in the wrong unit
- [WRONG-70](WRONG-70.md): An exported Unix time was loaded as a date
- [WRONG-71](WRONG-71.md): A Parquet map exchanged its keys and values
- [WRONG-72](WRONG-72.md): An escaped \N in a parameter became NULL
- [WRONG-73](WRONG-73.md): Two tuple fields with one flattened name got the same CSV value
- [WRONG-74](WRONG-74.md): Comments did not nest within VALUES
- [WRONG-75](WRONG-75.md): A Date outside the range of DateTime wrapped
- [WRONG-76](WRONG-76.md): Unix milliseconds were NULL in toDateTime64OrNull
- [WRONG-77](WRONG-77.md): IN matched members that differ from the key
- [WRONG-78](WRONG-78.md): The equality of a tuple with a literal NULL was always NULL
- [WRONG-79](WRONG-79.md): A conditional removed the padding of a FixedString
- [WRONG-80](WRONG-80.md): WITH FILL truncated the step of a Decimal
- [WRONG-81](WRONG-81.md): A retry with the same fallback token was doubled
- [WRONG-82](WRONG-82.md): A drop succeeded without effect after two forced generations
- [WRONG-83](WRONG-83.md): A partial retry that nearly full disks refused was doubled
- [WRONG-85](WRONG-85.md): The sweep deleted dropped records within their window
- [WRONG-86](WRONG-86.md): A retry that admission refuses for a whole window is doubled
- [WRONG-87](WRONG-87.md): The load of a backup used up the count window of live inserts
- [WRONG-88](WRONG-88.md): After --from-parts, the retry of a reloaded insert was doubled
- [WRONG-89](WRONG-89.md): A load doubled the retry of the second of two equal inserts from before the upgrade
- [WRONG-90](WRONG-90.md): Two backups doubled an insert from before the upgrade
- [WRONG-91](WRONG-91.md): A retry was doubled after a salvage into an empty shard
- [WRONG-92](WRONG-92.md): revision() was accepted as deterministic
- [WRONG-95](WRONG-95.md): Parquet strings for a time were parsed with the syntax of CAST, and an exponent lost digits in a Decimal
- [WRONG-96](WRONG-96.md): A parameter of the year 9999 in Unix seconds became a time of 1978
- [WRONG-97](WRONG-97.md): One Exec of database/sql stores an insert twice
- [WRONG-98](WRONG-98.md): A salvage doubled a retry with a fallback token
- [WRONG-99](WRONG-99.md): Reads after ATTACH PARTITION lacked rows that waited for salvage
- [WRONG-100](WRONG-100.md): A salvage undid the drop of a retry
- [WRONG-101](WRONG-101.md): An isolated node served a dropped table beside a healthy registry
- [WRONG-102](WRONG-102.md): A retry was doubled after a salvage without a forced restore
- [WRONG-103](WRONG-103.md): WITH FILL and shadowed WITH items differed from ClickHouse
- [WRONG-104](WRONG-104.md): LIMIT 0 omitted the row of WITH TOTALS
- [WRONG-105](WRONG-105.md): A materialized view wrapped dates and times that ClickHouse saturates
- [WRONG-200](WRONG-200.md): Deleted rows stayed after two forced catalogs
- [WRONG-201](WRONG-201.md): After the loss of all journals, a view counted the retry of a dropped insert again
- [WRONG-201-restore](WRONG-201-restore.md): After a RESTORE, a view counted the retry of a dropped insert again
- [WRONG-202](WRONG-202.md): `--keep-unproven` counted a moved token twice
- [WRONG-203](WRONG-203.md): A retry that overtakes its queued copy after ADD COLUMN stores other values
- [WRONG-204](WRONG-204.md): RESTORE revived deleted rows if the newest records were lost and the table was gone
- [WRONG-205](WRONG-205.md): A DELETE silently kept a row for which its condition fails
- [WRONG-206](WRONG-206.md): Results that lacked rows after a forced restore were not marked
- [WRONG-207](WRONG-207.md): An old disk replayed a discarded insert
- [WRONG-209](WRONG-209.md): A retry without a token was doubled after MODIFY COLUMN
- [WRONG-210](WRONG-210.md): A retry with a token was stored again after EXCHANGE or RENAME
- [WRONG-211](WRONG-211.md): Two shards stored the same offsets, and results had no mark
- [WRONG-213](WRONG-213.md): An insert of unknown outcome appeared hours later
- [WRONG-214](WRONG-214.md): A leader of v0.3 forced a restore without asking
- [WRONG-215](WRONG-215.md): A SummingMergeTree shows or omits a key with zero sums, depending on the plan
- [WRONG-216](WRONG-216.md): SELECT * lacked a column that was just added
- [WRONG-300](WRONG-300.md): Ten causes of wrong SQL answers
- [WRONG-301](WRONG-301.md): Views were accepted that depend on the batches, or whose rows the target cannot store
- [WRONG-302](WRONG-302.md): A column of anyLast returned older values
- [WRONG-303](WRONG-303.md): The rows of a refused REPLACE PARTITION appeared later
- [WRONG-304](WRONG-304.md): REPLACE PARTITION published rows that its source had superseded
- [WRONG-305](WRONG-305.md): A projection kept the result of an undone DELETE
- [WRONG-306](WRONG-306.md): A DELETE succeeded and kept a row that its WHERE selects
- [WRONG-307](WRONG-307.md): One row for which the TTL fails stopped the expiry of all others
- [WRONG-308](WRONG-308.md): A query that started again omitted acknowledged inserts without a mark
- [WRONG-309](WRONG-309.md): A retry into a Null table is stored again once its view has another name
- [WRONG-310](WRONG-310.md): A returning leader doubled rows of a running RESTORE
- [WRONG-311](WRONG-311.md): RESTORE returned deleted rows although the destination had lost nothing
- [WRONG-312](WRONG-312.md): The runbook's repairs changed stored values, doubled the rows of views, and returned erased rows
- [WRONG-313](WRONG-313.md): A restored view read the original database
- [WRONG-314](WRONG-314.md): MATERIALIZE TTL succeeds, and leaves the expired rows of a queued insert
- [WRONG-401](WRONG-401.md): A replica on an old disk served expired rows, or never served again
- [WRONG-403](WRONG-403.md): An insert committed behind a finished expiry, and replicas then differed
- [WRONG-406](WRONG-406.md): Settings of a subquery were accepted and ignored
- [WRONG-450](WRONG-450.md): A finished DELETE that a second forced catalog brought back skipped merged files
- [WRONG-470](WRONG-470.md): The retry of INSERT ... SELECT with states of sets was refused, or stored again
- [WRONG-511](WRONG-511.md): Copies from a restored table returned deleted rows
- [WRONG-520](WRONG-520.md): While builds were mixed, the retry of INSERT ... SELECT with states was stored twice
- [WRONG-524](WRONG-524.md): A retry doubles a row that has moved to another view with the same target
- [WRONG-530](WRONG-530.md): A default of a view's target put rows on another day than ClickHouse and v0.4
- [WRONG-531](WRONG-531.md): An upgrade changes the derived rows of a view that calls a corrected function
- [WRONG-532](WRONG-532.md): A view's sum of integers wraps before its conversion to Float64
- [WRONG-541](WRONG-541.md): Results that lacked voided rows were not marked while their holder was down
- [WRONG-542](WRONG-542.md): An idle table forgot that a replica had rejoined, and marked complete results
- [WRONG-560](WRONG-560.md): The check of restored deletes computed a view's defaults in another zone
- [WRONG-568](WRONG-568.md): A reissued delete spares a part whose column was widened
- [WRONG-569](WRONG-569.md): A copy into a restored table returns rows that were deleted before its restore
- [WRONG-570](WRONG-570.md): A reused name of a view took the tokens of another Null table
- [WRONG-571](WRONG-571.md): A retry doubles a row whose view was dropped, if another view of that target now takes it
- [WRONG-575](WRONG-575.md): A default that was added to a view's target gave equal times different days
- [WRONG-576](WRONG-576.md): A retry doubled a row that a new default of its Null table had moved to another view
- [WRONG-578](WRONG-578.md): The upgrade changes a default of a view's target that reads a time through another default
- [WRONG-650](WRONG-650.md): The drill printed 19778 for "bytes fetched / bytes lacked"
- [WRONG-680](WRONG-680.md): A retry doubles the rows that a replaced view of a Null table has queued
- [WRONG-681](WRONG-681.md): A copy that has applied only the last DELETE returns the rows of an earlier one
- [WRONG-690](WRONG-690.md): A held insert without a copy stopped counting when its replica went down
- [WRONG-745](WRONG-745.md): After the insert queue was disabled, reads lacked the inserts that salvage returned to it
- [WRONG-746](WRONG-746.md): A read of one replica was not marked after another shard had given up inserts for it
- [WRONG-800](WRONG-800.md): An aggregation that spills one large group omits rows
- [WRONG-801](WRONG-801.md): A dictionary whose source has now() in WITH FILL or LIMIT is cached
- [WRONG-813](WRONG-813.md): `lag` and `lead` converted their default in UTC
- [WRONG-815](WRONG-815.md): A stale read of rejected inserts returned the rows of the table
- [WRONG-820](WRONG-820.md): The repair of a dropped partition stored values in other columns
- [WRONG-821](WRONG-821.md): The replacement of a table by a restored one returned deleted rows
- [WRONG-822](WRONG-822.md): A backup during SUSPEND RESTORED DELETES was restored with deleted rows and a healthy status
- [WRONG-823](WRONG-823.md): A restore from a read-only destination returned rows that its own cluster had deleted
- [WRONG-824](WRONG-824.md): The check of copies missed a DELETE after a restore had repeated an archive
- [WRONG-825](WRONG-825.md): The counted inserts of a backup were not those of its position
- [WRONG-826](WRONG-826.md): A backup lost the refusals that follow the loss of all journals
- [WRONG-840](WRONG-840.md): A stale read of an abandoned branch counted a moved token twice
- [WRONG-871](WRONG-871.md): `salvage replay --all` doubled the rows of a view
- [WRONG-895](WRONG-895.md): A lagging node read a stored table as the Null table that had its name
- [WRONG-910](WRONG-910.md): Two backups loaded an insert and its retry of uncertain age
- [WRONG-911](WRONG-911.md): Further replacements by a restored copy returned deleted rows
- [WRONG-913](WRONG-913.md): A table that was not restored returned deleted rows when it replaced another
- [WRONG-923](WRONG-923.md): A node with an outdated cluster file reported a drop too early
- [WRONG-924](WRONG-924.md): A node that had missed its replacement read an old view of constants
- [WRONG-926](WRONG-926.md): A node that had missed ADD SHARDS read no rows of its own replica
- [WRONG-934](WRONG-934.md): A stale read of a view's target lacked the rows of the last archive
- [WRONG-943](WRONG-943.md): A stale read of an old disk counted a resent batch twice
- [WRONG-948](WRONG-948.md): An ALTER of the source changed earlier rows of a view, for unusual names
- [WRONG-984](WRONG-984.md): A backslash before a tab or a line feed made TSV follow the rules of CSV
- [WRONG-990](WRONG-990.md): -MergeState ignored its level
- [WRONG-991](WRONG-991.md): SQL kept a backslash before a control character
- [WRONG-992](WRONG-992.md): An Enum label in a type string loses the backslash of an unusual escape
- [WRONG-993](WRONG-993.md): Beside v0.4, the groups of one result had two quantile levels
- [WRONG-994](WRONG-994.md): -StateIf keeps a Nullable argument

## Crashes and failed guards

- [CRASH-01](CRASH-01.md): A client without a login exhausted the memory of a node
- [CRASH-01-coordinators](CRASH-01-coordinators.md): Clients without a certificate could exhaust the memory of a coordinator
- [CRASH-02](CRASH-02.md): A wide added column crashed every replica
- [CRASH-03](CRASH-03.md): A time zone of the host blocked DDL or every start
- [CRASH-04](CRASH-04.md): Temporary files filled the disk and ended the node
- [CRASH-05](CRASH-05.md): Small inserts expanded past the memory limit
- [CRASH-06](CRASH-06.md): Response buffers had no budget
- [CRASH-07-planner](CRASH-07-planner.md): Planning took memory beyond every limit
- [CRASH-07-sessions](CRASH-07-sessions.md): HTTP sessions held gigabytes
- [CRASH-08](CRASH-08.md): A power loss after a Raft snapshot left a coordinator with other data
- [CRASH-09](CRASH-09.md): A replaced coordinator crashed at every start, or exited
- [CRASH-10](CRASH-10.md): A power loss emptied the cluster file, keys and passwords
- [CRASH-11](CRASH-11.md): A read-only user killed an admin's statement
- [CRASH-12](CRASH-12.md): 16 MiB of skipped lines panicked in an insert
- [CRASH-13](CRASH-13.md): ATTACH BACKUP kept every insert record in memory
- [CRASH-14](CRASH-14.md): A frozen process resumed, and its replacement exited
- [CRASH-15](CRASH-15.md): The inputs of an added default had no bound
- [CRASH-16](CRASH-16.md): The windows of decompressors were outside the memory limit
- [CRASH-17](CRASH-17.md): Very long rows of arrays exceeded the memory limit
- [CRASH-18](CRASH-18.md): A request made a stopping coordinator panic
- [CRASH-19](CRASH-19.md): A joining coordinator took a removed member ID, and exited
- [CRASH-20](CRASH-20.md): A node with a staged file did not start
- [CRASH-21](CRASH-21.md): A candidate that counted as empty cut its applied entries
- [CRASH-22](CRASH-22.md): `ATTACH BACKUP` crashed a node whose cluster file lacked a shard
- [CRASH-200](CRASH-200.md): A clone with the original's host names ended the original's nodes
- [CRASH-202](CRASH-202.md): Values remain on the disks after an erasure is done
- [CRASH-203](CRASH-203.md): The memory of a query far exceeds its account
- [CRASH-300](CRASH-300.md): Unfinished deletes exhausted the memory of all replicas
- [CRASH-301](CRASH-301.md): After a long history of DDL, no node could restart within its memory
- [CRASH-302](CRASH-302.md): One unreadable pack keeps its node from starting
- [CRASH-303](CRASH-303.md): Inserts take the last inode, and then nothing can be dropped
- [CRASH-304](CRASH-304.md): Erased values, parameters and passwords were disclosed
- [CRASH-408](CRASH-408.md): The registration of a replaced node ended its successor
- [CRASH-475](CRASH-475.md): RESTORE after many finished deletes ended all three replicas
- [CRASH-651](CRASH-651.md): The drill's generators ran out of memory when the cluster fell behind
- [CRASH-730](CRASH-730.md): A node panics if its journal rotates while no file descriptor is free
- [CRASH-791](CRASH-791.md): A flood of long queries exhausts the memory of a node
- [CRASH-792](CRASH-792.md): One row with a huge sort key ends its node
- [CRASH-816](CRASH-816.md): A paused replica kept the condition of a failed `DELETE`, unreported
- [CRASH-817](CRASH-817.md): The log and the status kept a value of an erased row
- [CRASH-819](CRASH-819.md): On a very small disk, the journal had no space for a flush
- [CRASH-945](CRASH-945.md): After one failed unlink, the states of a projection stayed until a restart
- [CRASH-949](CRASH-949.md): A finalization through a node of v0.4 ended the rollback

## Work that stopped

- [HANG-01](HANG-01.md): A drain beside dashboards collapsed
- [HANG-02](HANG-02.md): A leader with a stalled, full or unreadable disk stayed the leader
- [HANG-03](HANG-03.md): Three kinds of read failed while the registry was missing or stale
- [HANG-03-union](HANG-03-union.md): A UNION failed while the registry of a later table was missing
- [HANG-04](HANG-04.md): A stalled disk hung streamed queries
- [HANG-05](HANG-05.md): Two large or failing merges stopped all merges of their partition
- [HANG-06](HANG-06.md): A fetch waited for a stalled disk, or restarted at byte 0
- [HANG-07](HANG-07.md): A native insert of many blocks deadlocked
- [HANG-08](HANG-08.md): DROP TABLE waited for a fetch
- [HANG-09](HANG-09.md): Slow uploads blocked live inserts
- [HANG-10](HANG-10.md): A node that was cut off from one leader refused that shard's inserts
- [HANG-11](HANG-11.md): The replacement of a frozen node never caught up
- [HANG-12](HANG-12.md): Statements that did not stop
- [HANG-13](HANG-13.md): lodestone sql waited for a frozen node without end
- [HANG-14](HANG-14.md): A node outside the voting shards refused DDL
- [HANG-15](HANG-15.md): After --from-parts, one failing salvage stopped all reads
- [HANG-16](HANG-16.md): A slow recovering replica caused repeated elections
- [HANG-17](HANG-17.md): An interrupted migration of a large catalog blocked the cluster
- [HANG-18](HANG-18.md): A large ATTACH BACKUP never loaded anything
- [HANG-19](HANG-19.md): A stale read raised KeyError in clickhouse-driver
- [HANG-20](HANG-20.md): Long after DROP COLUMN, one dead shard blocked inserts into the others
- [HANG-21](HANG-21.md): With a replica down, a full, slow or stalled etcd failed reads
- [HANG-22](HANG-22.md): After a crash during CREATE TABLE, a wipe with three intact disks needed a flag
- [HANG-23](HANG-23.md): A leader that could not read its parts stayed the leader
- [HANG-24](HANG-24.md): Concurrent key lookups stalled an idle node
- [HANG-25](HANG-25.md): A long query delayed a short one over many parts by seconds
- [HANG-26](HANG-26.md): Aggregations ran outside the scan limit
- [HANG-27](HANG-27.md): A coordinator's late first start did not complete a quorum
- [HANG-28](HANG-28.md): A staged file that could supply no part kept --void-missing from ending
- [HANG-29](HANG-29.md): A restore did not use the relay
- [HANG-30](HANG-30.md): Two replicas that could not win an election starved the third
- [HANG-31](HANG-31.md): A leader with a stalled disk resigned although no follower could be elected
- [HANG-32](HANG-32.md): A forced epoch without rows masked the current replica
- [HANG-33](HANG-33.md): A stalled leader without a link to one follower blocked two healthy replicas
- [HANG-34](HANG-34.md): A preferred replica without etcd interrupted its shard every 30 s
- [HANG-35](HANG-35.md): A candidate that received no votes starved the only replica that could win
- [HANG-36](HANG-36.md): A restore failed on a follower without a link to its leader
- [HANG-37](HANG-37.md): With one cut link, the restore of the catalog failed and advised `--abandon-ddl`
- [HANG-38](HANG-38.md): Four delayed repairs blocked all fetches of a table
- [HANG-39](HANG-39.md): A slow leader without a link to one follower does not hand over
- [HANG-40](HANG-40.md): A stalled disk blocks its replica after some hundred inserts
- [HANG-41](HANG-41.md): A node with a stalled disk did not exit on SIGTERM
- [HANG-42](HANG-42.md): Disks that need over 4 s for a journal sync elect no leader
- [HANG-43](HANG-43.md): A failing salvage after ATTACH PARTITION refuses reads of all partitions
- [HANG-44](HANG-44.md): A restore of 333 shards on one machine does not finish
- [HANG-45](HANG-45.md): A coordinator of an earlier ensemble joined the new one with its log
- [HANG-46](HANG-46.md): `--from-parts` waited if one replica had not started the table
- [late-append-after-handover](../late-append-after-handover.md): A late append undid a handover
- [HANG-200](HANG-200.md): A flood of queries stops inserts
- [HANG-201](HANG-201.md): The simulated operator omitted the flag that the status named
- [HANG-203](HANG-203.md): With one replica down, the source of a view refused DELETE and drops
- [HANG-205](HANG-205.md): A read of one replica and FREEZE failed while another shard was down
- [HANG-207](HANG-207.md): Exports delay inserts, and overload refuses the queries of DDL
- [HANG-208](HANG-208.md): Idle dictionaries keep memory, and concurrent queries each load one
- [HANG-300](HANG-300.md): Queries with long IN lists stop inserts
- [HANG-301](HANG-301.md): A large aggregation waits for one frozen replica without a timeout
- [HANG-302](HANG-302.md): Concurrent inserts into a Null table deadlock on memory
- [HANG-303](HANG-303.md): The insert queue is never delivered, and every query of its table fails
- [HANG-304](HANG-304.md): No delete finished while further ones arrived
- [HANG-305](HANG-305.md): After one failed read, sync or open, no delete of the table finishes
- [HANG-306](HANG-306.md): A merge fills the disks to 0 bytes, again and again
- [HANG-307](HANG-307.md): With 100 views a DELETE never succeeded, and its attempts stopped inserts
- [HANG-308](HANG-308.md): If shard 1 dies during a drop, the other shards refuse inserts until it returns
- [HANG-309](HANG-309.md): Brief throttling restarted the upload of a whole shard
- [HANG-310](HANG-310.md): DISTINCT on many shards does not spill, and a large aggregation needs skipped shards
- [HANG-311](HANG-311.md): --void-missing was refused for ever for a queued part
- [HANG-400](HANG-400.md): Unfinished expiries made a definition too large for the log
- [HANG-407](HANG-407.md): One insert into a Null table with two views deadlocks with itself
- [HANG-460](HANG-460.md): A node on an empty disk could not rejoin after both peers were replaced
- [HANG-472](HANG-472.md): Stalled exports stop the views of Kafka and Null tables
- [HANG-502](HANG-502.md): With one replica down, a view's target refuses ADD COLUMN and MODIFY TTL
- [HANG-512](HANG-512.md): The removal of old backups by age stopped backups and deletes
- [HANG-513](HANG-513.md): A restored table refused all inserts while the status was healthy
- [HANG-521](HANG-521.md): A clean Kafka election paused a view that had been created while stopped
- [HANG-540](HANG-540.md): After a void, salvage waited for the replica that was assumed lost
- [HANG-565](HANG-565.md): A large table refuses an ordinary DELETE or ADD COLUMN
- [HANG-620](HANG-620.md): Scrapes of the nodes stalled the writes of etcd
- [HANG-682](HANG-682.md): A large copy from a restored table never ends beside other DDL
- [HANG-691](HANG-691.md): Once a shard had been forced, an ordinary wipe stopped its sequential reads
- [HANG-700](HANG-700.md): A dispatcher that is cut off from its shard takes every relayed insert
- [HANG-710](HANG-710.md): Sixteen reports stop every other query of their node
- [HANG-711](HANG-711.md): An overload of long reports holds up lookups, and ends in timeouts
- [HANG-712](HANG-712.md): The coordinator's own steps delay its inserts
- [HANG-720](HANG-720.md): In a flood beside a drain, most admitted queries exceed their client's timeout
- [HANG-721](HANG-721.md): `OPTIMIZE` waited for a replica that was assumed lost
- [HANG-760](HANG-760.md): The TTL dropped no part while deletes kept arriving
- [HANG-775](HANG-775.md): Thousands of tables elected no leader after a restart
- [HANG-776](HANG-776.md): The search for keys of dropped tables kept a coordinator busy
- [HANG-777](HANG-777.md): A seal, or the operations of a long history, exceeded a log entry
- [HANG-793](HANG-793.md): A large insert with a priority times out beside queries
- [HANG-810](HANG-810.md): With 200,000 partitions, a rebuild takes quadratic time and an election may never end
- [HANG-812](HANG-812.md): A large batch of a Kafka producer counted as a bad message
- [HANG-928](HANG-928.md): An archive that does not fit blocks the drops that would free the disks
- [HANG-932](HANG-932.md): A second campaign on slow disks left its voter too little time
- [HANG-933](HANG-933.md): After a wipe, a node could not confirm the catalog until the next DDL
- [HANG-936](HANG-936.md): A DELETE of few but wide rows waits on full disks
- [HANG-941](HANG-941.md): On starved cores, no DDL succeeds
- [HANG-950](HANG-950.md): A lone replica that had missed `add-nodes` refused stale reads
- [HANG-951](HANG-951.md): One pause during an outage of etcd made a restore wait for a flag (partly open)
- [HANG-980](HANG-980.md): On full disks, the source of a view could not be made smaller
- [HANG-981](HANG-981.md): One full replica blocks the drop that would free it
- [HANG-982](HANG-982.md): A RESTORE that did not fit stopped all inserts
- [HANG-985](HANG-985.md): After an erasure, other clusters refused every later backup
- [HANG-988](HANG-988.md): A DELETE that would free a full disk waited for space

## Other broken promises

- [OTHER-01](OTHER-01.md): The status, a metric and an alert missed refused inserts
- [OTHER-02](OTHER-02.md): Four commands had wrong exit codes
- [OTHER-03-dry-run](OTHER-03-dry-run.md): A dry run reported losses that the restore did not have
- [OTHER-03b](OTHER-03b.md): A restore failed for a table that a node had dropped, or did not have yet
- [OTHER-04](OTHER-04.md): A slow registry allowed stale reads
- [OTHER-05](OTHER-05.md): OPTIMIZE succeeded and left many parts
- [OTHER-06](OTHER-06.md): AND did not guard its operand, and a subquery was no group key
- [OTHER-07](OTHER-07.md): A dropped table kept files open
- [OTHER-08](OTHER-08.md): The documents contradicted each other and the code
- [OTHER-09](OTHER-09.md): An old disk fetches rows that it has
- [OTHER-10](OTHER-10.md): No statement releases the backup of a dropped table
- [OTHER-11](OTHER-11.md): The sources of a failing merge never expired
- [OTHER-12](OTHER-12.md): Guards did not protect five kinds of expression
- [OTHER-13](OTHER-13.md): A sum of Decimal128 quotients got code 407
- [OTHER-14](OTHER-14.md): The retry of saved split JSON was refused after a column was replaced
- [OTHER-15](OTHER-15.md): The status missed inserts that were refused for their temporary files
- [OTHER-16](OTHER-16.md): A small Parquet file with NULL columns was refused
- [OTHER-17](OTHER-17.md): A retry is refused after ADD COLUMN of a tuple
- [OTHER-18](OTHER-18.md): A Parquet file with a NULL structure was refused
- [OTHER-19](OTHER-19.md): The drill omitted the cause of a crash
- [OTHER-20](OTHER-20.md): An ordinary retry left a `salvage-equal` file
- [OTHER-21](OTHER-21.md): Concatenated brotli streams were refused
- [OTHER-22](OTHER-22.md): A load of expired rows needs the catalog
- [OTHER-23](OTHER-23.md): An earlier release's backup of an empty shard was refused
- [OTHER-24](OTHER-24.md): A restarted follower was in sync before it had fetched anything
- [OTHER-25](OTHER-25.md): `status` advised force flags, and omitted the mismatch behind them
- [OTHER-26](OTHER-26.md): A computed Bool above 1 blocked inserts and exports
- [OTHER-27](OTHER-27.md): With one cut link, `status` called a writable shard read-only
- [OTHER-28](OTHER-28.md): `status` missed stalled disks, and no alert covered the coordinators
- [OTHER-29](OTHER-29.md): With one cut link, the dry run failed and `status` advised `--assume-lost`
- [OTHER-30](OTHER-30.md): `status` on a node without etcd reported a lost quorum
- [OTHER-31](OTHER-31.md): An overlapping RowBinary attempt got a permanent error
- [OTHER-32](OTHER-32.md): The report of a restore omitted its own republication
- [OTHER-33](OTHER-33.md): An idle node kept running although each fsync failed
- [OTHER-34](OTHER-34.md): `status` on a node without etcd omitted the problems of the catalog
- [OTHER-40](OTHER-40.md): A restore request on an isolated replica repaired later damage
- [OTHER-41](OTHER-41.md): The runbook's load of a backup failed for root, and named the wrong command to repeat
- [OTHER-42](OTHER-42.md): Two tables with equal qualified names failed every scrape
- [OTHER-44](OTHER-44.md): A comment before FROM INFILE removed the format
- [OTHER-43](OTHER-43.md): `status` was `HEALTHY` beside a coordinator with a stalled disk
- [OTHER-45](OTHER-45.md): `status` was `HEALTHY` with a cut link between two followers
- [OTHER-60](OTHER-60.md): An acknowledged insert was listed as `unlogged`
- [OTHER-61](OTHER-61.md): A native insert panicked while the catalog was unavailable
- [OTHER-62](OTHER-62.md): A dry run beside an election took the registry for that of a clone
- [killed-ddl](../killed-ddl.md): A killed DDL statement got a retryable code
- [OTHER-200](OTHER-200.md): After a DELETE, RESTORE refused a view that took inserts during its backup
- [OTHER-203](OTHER-203.md): A mistyped partition ID published the rows that it should omit
- [OTHER-204](OTHER-204.md): Status did not name the barrier of an upgrade
- [OTHER-205](OTHER-205.md): ATTACH BACKUP of a partition that the backup lacks succeeded
- [OTHER-300](OTHER-300.md): An insert into a Null table with two views is never queued
- [OTHER-301](OTHER-301.md): Identical retries of restored inserts were refused, or kept as rejected
- [OTHER-302](OTHER-302.md): Neither CHECK TABLE nor the scrub checks a pack's table of contents
- [OTHER-303](OTHER-303.md): Without a registry, a missed drop or replacement refuses reads
- [OTHER-304](OTHER-304.md): A node could not move to an address that replace-node has retired
- [OTHER-305](OTHER-305.md): A Kafka quota was reported as a protocol error
- [OTHER-402](OTHER-402.md): ATTACH BACKUP refused a backup that never left the node
- [OTHER-405](OTHER-405.md): Two valid statements got permanent errors
- [OTHER-420](OTHER-420.md): An archive failed permanently beside a DROP COLUMN of a target
- [OTHER-430](OTHER-430.md): BACKUP ALL failed if a table was dropped or replaced before its turn
- [OTHER-471](OTHER-471.md): A small node refused a valid zstd or Brotli body with code 117
- [OTHER-473](OTHER-473.md): The retry of a deleted insert was told to store its rows again
- [OTHER-490](OTHER-490.md): An export did not load after ADD COLUMN of an array with another size
- [OTHER-523](OTHER-523.md): A retry with states through a Null table could not write a dropped partition again
- [OTHER-533](OTHER-533.md): Views with a constant 0, a CAST or an ifNull of a sum were refused
- [OTHER-534](OTHER-534.md): Beside a refused view, an ALTER could add a wrong column, and not drop one
- [OTHER-577](OTHER-577.md): An input table refused an added default that reads another column
- [OTHER-814](OTHER-814.md): After one failed unlink, the files of a dropped table stayed until a restart
- [OTHER-818](OTHER-818.md): A failing query log lowered the health only under steady queries
- [OTHER-912](OTHER-912.md): The check of copied positions refused the asterisk of another table
- [OTHER-920](OTHER-920.md): `SYSTEM SYNC REPLICA` failed for files that were held for a moment
- [OTHER-931](OTHER-931.md): A ticket that was never renewed caused a `ClosedTickets` entry
- [OTHER-937](OTHER-937.md): After a forced restore, a returning replica keeps an unused file
- [OTHER-938](OTHER-938.md): After an hour of disk faults, one replica kept unused parts
- [OTHER-944](OTHER-944.md): The end of a delete interrupts ATTACH BACKUP
- [OTHER-960](OTHER-960.md): A file of an old disk was held although the table had its rows, detached
- [OTHER-986](OTHER-986.md): A spill without a free descriptor gave an error that clients do not retry
- [OTHER-987](OTHER-987.md): The status said that a full replica catches up by itself

## Faulty checks

- [TEST-01](TEST-01.md): The peak memory of GROUP BY depended on scheduling
- [TEST-02](TEST-02.md): Tests that failed now and then
- [TEST-03](TEST-03.md): One mutation was skipped
- [TEST-04](TEST-04.md): Checks that excused faults of the product
- [TEST-05-clickhouse-connect](TEST-05-clickhouse-connect.md): CI did not run the driver
- [TEST-06](TEST-06.md): Three mutations were loosened, and a needed election rule was removed
- [TEST-07](TEST-07.md): Two races in the test harness
- [TEST-08](TEST-08.md): The simulated operator did not finish two restores
- [TEST-09](TEST-09.md): Larger insert records exceeded the memory bound of a load
- [TEST-10](TEST-10.md): New tests depended on timing
- [TEST-11](TEST-11.md): The oracle counted a dropped attempt as a copy of its retry
- [TEST-12](TEST-12.md): The simulated operator did not name a replaced disk
- [TEST-13](TEST-13.md): The check of disk IDs ignored the admissions before `--from-parts`
- [TEST-14](TEST-14.md): A salvage test failed on the files of a failed attempt
- [TEST-15](TEST-15.md): The runbook restored before the new ensemble answered
- [TEST-16](TEST-16.md): The drill tests required a header that a slow forward omitted
- [TEST-17](TEST-17.md): The race run of the query package exceeded its timeout
- [TEST-18](TEST-18.md): A restarted peer server found its port in use
- [TEST-19](TEST-19.md): Drills and DDL tests timed out on a slow machine
- [TEST-20](TEST-20.md): The simulator reported a catalog entry in flight as lost
- [TEST-21](TEST-21.md): The simulated operator missed a replaced disk
- [TEST-22](TEST-22.md): Two fault tests missed their set-up on a starved machine
- [TEST-201](TEST-201.md): The history check accepts an acknowledged conflict
- [TEST-202](TEST-202.md): The oracle took empty disks for old ones
- [TEST-203](TEST-203.md): The oracle's allowances were wider than the documented exceptions
- [TEST-204](TEST-204.md): The history check excused too much after a void
- [TEST-207](TEST-207.md): The catalog's simulator had allowances that were too wide
- [TEST-208](TEST-208.md): Six checks had been loosened
- [TEST-476](TEST-476.md): The copy of a paused process exited instead of the original
- [TEST-692](TEST-692.md): The Kafka drill failed while its consumers read a held batch again
- [TEST-693](TEST-693.md): The history check did not end beside inserts that a void had held
- [TEST-722](TEST-722.md): The count of probes depended on one tick
- [TEST-790](TEST-790.md): One query of an exchange test had too few states
- [TEST-914](TEST-914.md): The test of a throttled piece counted a correct retry
- [TEST-927](TEST-927.md): The simulated operator did not name a disk that the status named
- [TEST-929](TEST-929.md): The oracle took a replica that was only behind for an empty one
- [TEST-930](TEST-930.md): The simulator took a group with a running slow sync for healthy
- [TEST-940](TEST-940.md): Three scenarios no longer reached their rules with every seed
- [TEST-942](TEST-942.md): A test assumed that the TTL drops all its inserts as whole parts

## Suspected faults

- [LEAD-01](LEAD-01.md): Faults that were found after 9e569eb
- [LEAD-08-login](LEAD-08-login.md): An open native connection kept a revoked login
- [LEAD-09](LEAD-09.md): A stalled disk occupied ever more threads
- [LEAD-10](LEAD-10.md): Recovery steps that restarted without end
- [LEAD-12](LEAD-12.md): A backlog over many partitions merges slowly, but ends
- [LEAD-14](LEAD-14.md): A drill fetched 2.62 times the bytes that were lacked
- [LEAD-16](LEAD-16.md): The history check missed a broken build
- [LEAD-19-pebble](LEAD-19-pebble.md): Pebble panicked when its disk failed at the open
- [LEAD-20](LEAD-20.md): Three of 200,000 schedules failed after force flags
- [LEAD-21](LEAD-21.md): A merge could include expired rows after a forced restore
- [LEAD-23](LEAD-23.md): A snapshot made an intact disk look old
- [LEAD-200](LEAD-200.md): A view counted 20 inserts twice after two forks and a replay
- [LEAD-201](LEAD-201.md): A stalled leader could start an expiry after a change of the TTL
- [LEAD-203](LEAD-203.md): After a wrong clock, a shard of an abandoned `ADD SHARDS` kept its parts
- [LEAD-204](LEAD-204.md): A second forced restore could return expired rows
- [LEAD-209](LEAD-209.md): Wrong passwords could starve the first login of a user
