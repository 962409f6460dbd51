package settings

import (
	"maps"
	"math"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// definitions holds every accepted setting.
var definitions = func() map[string]definition {
	all := maps.Clone(compatibilityDefinitions)
	maps.Copy(all, implementedDefinitions)
	return all
}()

var implementedDefinitions = map[string]definition{
	"insert_deduplication_token": define(stringType, "", func(s *Settings) *string { return &s.InsertDeduplicationToken },
		"The block ID of an insert. A retry with the same token is counted once."),
	"insert_deduplicate": define(boolType, "1", func(s *Settings) *bool { return &s.InsertDeduplicate },
		"0 gives an insert without a token a random block ID, so that equal inserts are all kept."),
	"insert_fallback_token": define(stringType, "", func(s *Settings) *string { return &s.InsertFallbackToken },
		"The token of an insert that has none, unless the table recognizes it by its supplied values."),
	"insert_is_first_attempt": define(boolType, "0", func(s *Settings) *bool { return &s.InsertIsFirstAttempt },
		"No earlier request had this insert_fallback_token, so other shards are not asked for it. Nor is a table that had the name before a RENAME or EXCHANGE asked for any token."),
	"deduplicate_insert": define(newEnumType("backward_compatible_choice", "enable", "disable"), "backward_compatible_choice",
		func(s *Settings) *string { return &s.DeduplicateInsert }, "enable and disable override insert_deduplicate and async_insert_deduplicate."),
	"deduplicate_insert_select": define(newEnumType("enable_when_possible", "enable_even_for_bad_queries", "force_enable", "disable"),
		"enable_when_possible", func(s *Settings) *string { return &s.DeduplicateInsertSelect },
		"Whether INSERT SELECT without a token is deduplicated. By default it is if it has ORDER BY ALL."),
	"async_insert": define(boolType, "0", func(s *Settings) *bool { return &s.AsyncInsert },
		"1 makes async_insert_deduplicate apply. An insert is always acknowledged after it is saved."),
	"async_insert_deduplicate": define(boolType, "0", func(s *Settings) *bool { return &s.AsyncInsertDeduplicate },
		"1 makes insert_deduplicate apply to an insert with async_insert = 1 too."),
	"insert_allow_materialized_columns": define(boolType, "0", func(s *Settings) *bool { return &s.InsertAllowsMaterialized },
		"1 lets an insert supply MATERIALIZED columns, as if they had a DEFAULT."),
	"insert_view_mode": define(newEnumType("auto", "count", "skip"), "auto", func(s *Settings) *string { return &s.InsertViewMode },
		"Whether the materialized views of the table count the rows of INSERT SELECT. By default they do, and a copy of rows that they can have is refused."),
	"insert_shard_id": define(newIntType(math.MaxInt32), "0", func(s *Settings) *int { return &s.InsertShardID },
		"The shard of an insert, from 1. 0 routes by block ID. Every retry must name the same shard."),
	"insert_stream": define(stringType, "", func(s *Settings) *string { return &s.InsertStream },
		"The stream of which an insert is a batch. The table stores each of its offsets once."),
	"insert_stream_from": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.InsertStreamFrom }, "The first offset of the batch."),
	"insert_stream_to":   define(uint64Type, "0", func(s *Settings) *uint64 { return &s.InsertStreamTo }, "The offset after the last of the batch."),
	"insert_stream_start": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.InsertStreamStart },
		"The offset at which the stream begins. While it has no offsets, a batch above that is refused."),
	"insert_stream_is_empty": define(boolType, "0", func(s *Settings) *bool { return &s.InsertStreamIsEmpty },
		"1 states that the batch has no rows, which an insert without data has to."),
	"insert_stream_source_end": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.InsertStreamSourceEnd },
		"The offset after the last that the source has, by which streams move off a shard that lags. 0 means unknown."),
	"max_partitions_per_insert_block": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.MaxPartitionsPerInsert },
		"An insert with rows of more partitions fails. 0 means the limit of the server, which no value raises."),
	"priority": define(newIntType(math.MaxInt32), "0", func(s *Settings) *int { return &s.Priority },
		"0 means none. Among other values, lower is more urgent."),

	"read_scope": define(newEnumType(ReadScopeAuto, ReadScopeCluster, ReadScopeReplica), ReadScopeAuto,
		func(s *Settings) *string { return &s.ReadScope }, "cluster reads all shards, and replica only the data of this node. auto is cluster, but refuses the target of a Distributed table."),
	"read_rejected_inserts": define(boolType, "0", func(s *Settings) *bool { return &s.ReadRejectedInserts },
		"1 reads the queued inserts whose token their shard has with other values, in place of the rows of the table."),
	"select_sequential_consistency": define(boolType, "0", func(s *Settings) *bool { return &s.SelectSequentialConsistency },
		"1 fails a query that would be answered from data that may be stale."),
	"fallback_to_stale_replicas_for_distributed_queries": define(staleReadsType, "auto",
		func(s *Settings) *StaleReads { return &s.FallbackToStaleReplicas },
		"Whether a shard that cannot confirm its data answers with a stale mark. auto allows it only without a valid registry."),
	"skip_unavailable_shards": define(boolType, "0", func(s *Settings) *bool { return &s.SkipUnavailableShards },
		"1 omits the shards, or the nodes of clusterAllReplicas, that cannot answer, and marks the result stale."),
	"max_execution_time": define(secondsType, "0", func(s *Settings) *time.Duration { return &s.MaxExecutionTime },
		"The time limit of a statement in seconds. 0 means none."),
	"max_memory_usage": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.MaxMemoryUsage },
		"The memory limit of a query on each node in bytes. 0 means the default of the server."),
	"max_threads": define(newIntType(1024), "0", func(s *Settings) *int { return &s.MaxThreads },
		"The parallelism of a query on each node. 0 means the CPU count."),
	"max_block_size": define(newIntType(math.MaxInt32), "65536", func(s *Settings) *int { return &s.MaxBlockSize },
		"The preferred row count of a result block."),
	"max_result_rows": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.MaxResultRows },
		"A query that returns more rows fails. 0 means no limit."),
	"max_rows_to_read": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.MaxRowsToRead },
		"A query that reads more rows fails. 0 means no limit."),
	"limit": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.Limit },
		"A LIMIT applied to the result of a query. 0 means none."),
	"offset": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.Offset },
		"An OFFSET applied to the result of a query."),
	"optimize_use_projections": define(boolType, "1", func(s *Settings) *bool { return &s.UseProjections }, "0 makes a query ignore all projections."),
	"use_skip_indexes":         define(boolType, "1", func(s *Settings) *bool { return &s.UsesSkipIndexes }, "Skip the granules that a bloom_filter index excludes."),
	"use_query_condition_cache": define(boolType, "1", func(s *Settings) *bool { return &s.UsesConditionCache },
		"0 makes a repeated aggregation read all its parts again, and ignore the states that earlier runs have cached."),
	"force_optimize_projection": define(boolType, "0", func(s *Settings) *bool { return &s.RequiresProjection },
		"1 fails a query that can use no projection."),
	"mutations_sync": define(newIntType(3), "0", func(s *Settings) *int { return &s.MutationsSync },
		"DELETE, MATERIALIZE TTL and MATERIALIZE PROJECTION wait for the disk of this node with 1, and for all disks with 2."),
	"asterisk_include_materialized_columns": define(boolType, "0", func(s *Settings) *bool { return &s.AsteriskHasMaterialized },
		"1 makes * include the MATERIALIZED columns."),
	"join_use_nulls": define(boolType, "0", func(s *Settings) *bool { return &s.JoinUseNulls },
		"1 fills the unmatched side of an outer join with NULL, 0 with default values."),
	"additional_table_filters": define(newStringType("Map", stringType.parse), "{}",
		func(s *Settings) *string { return &s.AdditionalTableFilters }, "A condition for each read of a table, as in {'events': 'cost > 0'}."),
	"session_timezone": define(timeZoneType, "", func(s *Settings) *string { return &s.SessionTimeZone },
		"The zone in which a query reads, computes and writes times whose type names none. Empty means UTC."),
	"readonly": defineReadonly(),

	"log_queries": define(boolType, "1", func(s *Settings) *bool { return &s.LogQueries }, "0 keeps a statement out of system.query_log."),
	"log_comment": define(stringType, "", func(s *Settings) *string { return &s.LogComment }, "A text for system.query_log."),
	"max_query_size": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.MaxQueryBytes },
		"A statement of more bytes, without insert data, fails. 0 means the limit of the server, which no value raises."),
	"describe_compact_output": define(boolType, "0", func(s *Settings) *bool { return &s.DescribeCompactOutput },
		"1 makes DESCRIBE return only names and types."),
	"describe_include_subcolumns": define(boolType, "0", func(s *Settings) *bool { return &s.DescribeIncludeSubcolumns },
		"1 adds the column is_subcolumn to DESCRIBE."),
	"check_query_single_value_result": define(boolType, "0", func(s *Settings) *bool { return &s.CheckQuerySingleValueResult },
		"1 makes CHECK TABLE return one value instead of a row for each part."),
	"distributed_ddl_task_timeout": define(secondsType, "25", func(s *Settings) *time.Duration { return &s.DistributedDDLTaskTimeout },
		"The seconds that DDL waits to be final in every shard."),
	"allow_replace_partition_from_empty_source": define(boolType, "0", func(s *Settings) *bool { return &s.AllowEmptyReplacement },
		"1 lets REPLACE PARTITION empty a partition in which its source has no rows."),
	"allow_deleted_rows": define(boolType, "0", func(s *Settings) *bool { return &s.AllowDeletedRows },
		"1 makes RESTORE, ATTACH BACKUP and INSERT SELECT from a restored table also load the rows that a DELETE has removed since the backup."),
	"max_table_size_to_drop": define(uint64Type, "50000000000", func(s *Settings) *uint64 { return &s.MaxTableSizeToDrop },
		"The bytes in one shard above which a table is not dropped, replaced or truncated. 0 means no limit."),
	"max_partition_size_to_drop": define(uint64Type, "50000000000", func(s *Settings) *uint64 { return &s.MaxPartitionSizeToDrop },
		"The bytes in one shard above which a partition is not dropped. 0 means no limit."),
	"allow_non_empty_tables": define(boolType, "0", func(s *Settings) *bool { return &s.AllowNonEmptyTables },
		"1 lets ATTACH BACKUP return rows to a table or a partition that has others."),
	"backup_row_count": define(stringType, "", func(s *Settings) *string { return &s.BackupRowCount },
		"The number of rows that ATTACH BACKUP expects in the backup. A backup without backup.json requires it."),
	"receive_timeout": define(secondsType, "300", func(s *Settings) *time.Duration { return &s.ReceiveTimeout },
		"The seconds that SYSTEM statements and OPTIMIZE wait for their result."),

	"input_format_skip_unknown_fields": define(boolType, "1", func(s *Settings) *bool { return &s.InputFormatSkipUnknownFields },
		"0 refuses input with a field that the table lacks."),
	"input_format_null_as_default": define(boolType, "1", func(s *Settings) *bool { return &s.InputFormatNullAsDefault },
		"1 stores the default for a NULL in a column that is not Nullable. 0 refuses the insert."),
	"format_csv_delimiter": define(characterType, ",", func(s *Settings) *string { return &s.FormatCSVDelimiter },
		"The field separator of CSV."),
	"output_format_json_quote_64bit_integers": define(boolType, "0",
		func(s *Settings) *bool { return &s.OutputFormatJSONQuote64BitIntegers }, "1 writes 64-bit integers as JSON strings."),
	"output_format_json_quote_denormals": define(boolType, "0",
		func(s *Settings) *bool { return &s.OutputFormatJSONQuoteDenormals }, "1 writes NaN and infinities as JSON strings, not as null."),
	"output_format_json_quote_decimals": define(boolType, "0",
		func(s *Settings) *bool { return &s.OutputFormatJSONQuoteDecimals }, "1 writes decimals as JSON strings."),
	"input_format_csv_skip_first_lines": define(uint64Type, "0",
		func(s *Settings) *uint64 { return &s.InputFormatCSVSkipFirstLines }, "The count of lines to ignore at the start of CSV."),
	"input_format_tsv_skip_first_lines": define(uint64Type, "0",
		func(s *Settings) *uint64 { return &s.InputFormatTSVSkipFirstLines }, "The count of lines to ignore at the start of TabSeparated."),
	"input_format_csv_detect_header": define(autoBoolType, "auto", func(s *Settings) *string { return &s.InputFormatCSVDetectHeader },
		"0 never reads the first line of CSV as a header. 1 always does if it has the names of all columns."),
	"input_format_tsv_detect_header": define(autoBoolType, "auto", func(s *Settings) *string { return &s.InputFormatTSVDetectHeader },
		"0 never reads the first line of TabSeparated as a header. 1 always does if it has the names of all columns."),
	"input_format_import_nested_json": define(boolType, "1", func(s *Settings) *bool { return &s.InputFormatImportNestedJSON },
		"1 reads the member b of the JSON object a into the column a.b."),
	"date_time_input_format": define(newEnumType("best_effort", "basic", "best_effort_us", "best_effort_day_first"), "best_effort",
		func(s *Settings) *string { return &s.DateTimeInputFormat },
		"The reading of 01/02/2024 in input: best_effort_us puts the month first, best_effort_day_first the day. The others refuse it."),
	"date_time_output_format": define(newEnumType("simple", "iso", "unix_timestamp"), "simple",
		func(s *Settings) *string { return &s.DateTimeOutputFormat }, "The spelling of times in text output."),

	"wait_end_of_query": define(boolType, "0", func(s *Settings) *bool { return &s.WaitEndOfQuery },
		"1 buffers an HTTP response, so that its status reports a late error."),
	"http_response_buffer_size": define(uint64Type, "0", func(s *Settings) *uint64 { return &s.HTTPResponseBufferBytes },
		"The bytes of an HTTP response that are buffered, from 1 MiB to 64 MiB."),
	"send_progress_in_http_headers": define(boolType, "0", func(s *Settings) *bool { return &s.SendProgressInHTTPHeaders },
		"1 sends the header X-ClickHouse-Progress while a statement runs."),
	"http_headers_progress_interval_ms": define(newIntType(math.MaxInt32), "100",
		func(s *Settings) *int { return &s.HTTPProgressIntervalMilliseconds }, "The milliseconds between those headers."),
	"interactive_delay": define(newIntType(math.MaxInt32), "100000", func(s *Settings) *int { return &s.InteractiveDelayMicroseconds },
		"The microseconds between the Progress packets of the native protocol."),
	"network_compression_method": define(newEnumType("lz4", "lz4hc", "zstd", "none"), "lz4",
		func(s *Settings) *string { return &s.NetworkCompressionMethod }, "The compression of result blocks."),
}

func defineReadonly() definition {
	readonly := define(newIntType(2), "0", func(s *Settings) *int { return &s.Readonly },
		"1 and 2 allow only statements that read. It cannot be set back to 0.")
	set := readonly.set
	readonly.set = func(s *Settings, value string) error {
		previous := s.Readonly
		if err := set(s, value); err != nil || previous == 0 || s.Readonly != 0 {
			return err
		}
		s.Readonly = previous
		return errcode.New(errcode.Readonly, "the session is read-only")
	}
	return readonly
}
