package errcode

import "net/http"

// Code is a ClickHouse error code.
type Code int32

// The codes in use, with the numbers and names of ClickHouse.
const (
	CannotParseText                  Code = 6
	ThereIsNoColumn                  Code = 8
	DuplicateColumn                  Code = 15
	NoSuchColumnInTable              Code = 16
	NumberOfColumnsDoesntMatch       Code = 20
	BadArguments                     Code = 36
	ChecksumDoesntMatch              Code = 40
	NumberOfArgumentsDoesntMatch     Code = 42
	IllegalTypeOfArgument            Code = 43
	IllegalColumn                    Code = 44
	UnknownFunction                  Code = 46
	UnknownIdentifier                Code = 47
	NotImplemented                   Code = 48
	LogicalError                     Code = 49
	UnknownType                      Code = 50
	TypeMismatch                     Code = 53
	TableAlreadyExists               Code = 57
	UnknownTable                     Code = 60
	SyntaxError                      Code = 62
	ArgumentOutOfBound               Code = 69
	CannotConvertType                Code = 70
	UnknownFormat                    Code = 73
	UnknownDatabase                  Code = 81
	DatabaseAlreadyExists            Code = 82
	UnexpectedPacketFromClient       Code = 101
	NoDataToInsert                   Code = 108
	UnknownSetting                   Code = 115
	IncorrectData                    Code = 117
	IncorrectResultOfScalarSubquery  Code = 125
	IllegalDivision                  Code = 153
	TooManyRows                      Code = 158
	TimeoutExceeded                  Code = 159
	Readonly                         Code = 164
	TooDeepAST                       Code = 167
	CyclicAliases                    Code = 174
	MultipleExpressionsForAlias      Code = 179
	IllegalAggregation               Code = 184
	SizesOfArraysDontMatch           Code = 190
	TooManySimultaneousQueries       Code = 202
	NetworkError                     Code = 210
	NotAnAggregate                   Code = 215
	NoSuchDataPart                   Code = 232
	NoReplicaHasPart                 Code = 234
	DuplicateDataPart                Code = 235
	Aborted                          Code = 236
	MemoryLimitExceeded              Code = 241
	TableIsReadOnly                  Code = 242
	NotEnoughSpace                   Code = 243
	CorruptedData                    Code = 246
	TooManyParts                     Code = 252
	UnionAllResultStructuresMismatch Code = 258
	AllConnectionTriesFailed         Code = 279
	TooFewLiveReplicas               Code = 285
	UnknownStatusOfInsert            Code = 319
	Unfinished                       Code = 341
	MetadataMismatch                 Code = 342
	CannotInsertNullInOrdinaryColumn Code = 349
	AllReplicasAreStale              Code = 369
	SessionNotFound                  Code = 372
	NoCommonType                     Code = 386
	QueryWasCancelled                Code = 394
	TooManyRowsOrBytes               Code = 396
	DecimalOverflow                  Code = 407
	CannotCompileRegexp              Code = 427
	UnknownCodec                     Code = 432
	UnknownQueryParameter            Code = 456
	BadQueryParameter                Code = 457
	UnknownPolicy                    Code = 478
	AccessDenied                     Code = 497
	AuthenticationFailed             Code = 516
	ClusterDoesntExist               Code = 701
	IllegalFinal                     Code = 181
	ReadonlySetting                  Code = 472
	AlterOfColumnIsForbidden         Code = 524
	NoSuchProjectionInTable          Code = 582
	IllegalProjection                Code = 583
	ProjectionNotUsed                Code = 584
	HaveDependentObjects             Code = 630
	DeduplicationIsNotPossible       Code = 764
	CannotOpenFile                   Code = 76
	IncompatibleColumns              Code = 122
	DropSizeExceeded                 Code = 359
	S3Error                          Code = 499
	BackupAlreadyExists              Code = 598
	BackupNotFound                   Code = 599
	BackupVersionNotSupported        Code = 600
	BackupDamaged                    Code = 601
	WrongBaseBackup                  Code = 603
	BackupEntryNotFound              Code = 605
	CannotRestoreTable               Code = 608
	CannotBackupTable                Code = 647
	KeeperException                  Code = 999
	StdException                     Code = 1001
)

var descriptions = map[Code]struct {
	name       string
	httpStatus int
}{
	CannotParseText:                  {"CANNOT_PARSE_TEXT", http.StatusBadRequest},
	ThereIsNoColumn:                  {"THERE_IS_NO_COLUMN", http.StatusBadRequest},
	DuplicateColumn:                  {"DUPLICATE_COLUMN", http.StatusBadRequest},
	NoSuchColumnInTable:              {"NO_SUCH_COLUMN_IN_TABLE", http.StatusBadRequest},
	NumberOfColumnsDoesntMatch:       {"NUMBER_OF_COLUMNS_DOESNT_MATCH", http.StatusBadRequest},
	BadArguments:                     {"BAD_ARGUMENTS", http.StatusBadRequest},
	ChecksumDoesntMatch:              {"CHECKSUM_DOESNT_MATCH", http.StatusBadRequest},
	NumberOfArgumentsDoesntMatch:     {"NUMBER_OF_ARGUMENTS_DOESNT_MATCH", http.StatusBadRequest},
	IllegalTypeOfArgument:            {"ILLEGAL_TYPE_OF_ARGUMENT", http.StatusBadRequest},
	IllegalColumn:                    {"ILLEGAL_COLUMN", http.StatusBadRequest},
	UnknownFunction:                  {"UNKNOWN_FUNCTION", http.StatusNotFound},
	UnknownIdentifier:                {"UNKNOWN_IDENTIFIER", http.StatusNotFound},
	NotImplemented:                   {"NOT_IMPLEMENTED", http.StatusNotImplemented},
	LogicalError:                     {"LOGICAL_ERROR", http.StatusInternalServerError},
	UnknownType:                      {"UNKNOWN_TYPE", http.StatusNotFound},
	TypeMismatch:                     {"TYPE_MISMATCH", http.StatusBadRequest},
	TableAlreadyExists:               {"TABLE_ALREADY_EXISTS", http.StatusBadRequest},
	UnknownTable:                     {"UNKNOWN_TABLE", http.StatusNotFound},
	SyntaxError:                      {"SYNTAX_ERROR", http.StatusBadRequest},
	ArgumentOutOfBound:               {"ARGUMENT_OUT_OF_BOUND", http.StatusBadRequest},
	CannotConvertType:                {"CANNOT_CONVERT_TYPE", http.StatusBadRequest},
	UnknownFormat:                    {"UNKNOWN_FORMAT", http.StatusNotFound},
	UnknownDatabase:                  {"UNKNOWN_DATABASE", http.StatusNotFound},
	DatabaseAlreadyExists:            {"DATABASE_ALREADY_EXISTS", http.StatusBadRequest},
	UnexpectedPacketFromClient:       {"UNEXPECTED_PACKET_FROM_CLIENT", http.StatusBadRequest},
	NoDataToInsert:                   {"NO_DATA_TO_INSERT", http.StatusBadRequest},
	UnknownSetting:                   {"UNKNOWN_SETTING", http.StatusNotFound},
	IncorrectData:                    {"INCORRECT_DATA", http.StatusBadRequest},
	IncorrectResultOfScalarSubquery:  {"INCORRECT_RESULT_OF_SCALAR_SUBQUERY", http.StatusBadRequest},
	IllegalDivision:                  {"ILLEGAL_DIVISION", http.StatusBadRequest},
	TooManyRows:                      {"TOO_MANY_ROWS", http.StatusBadRequest},
	TimeoutExceeded:                  {"TIMEOUT_EXCEEDED", http.StatusRequestTimeout},
	Readonly:                         {"READONLY", http.StatusForbidden},
	TooDeepAST:                       {"TOO_DEEP_AST", http.StatusBadRequest},
	CyclicAliases:                    {"CYCLIC_ALIASES", http.StatusBadRequest},
	MultipleExpressionsForAlias:      {"MULTIPLE_EXPRESSIONS_FOR_ALIAS", http.StatusBadRequest},
	IllegalAggregation:               {"ILLEGAL_AGGREGATION", http.StatusBadRequest},
	SizesOfArraysDontMatch:           {"SIZES_OF_ARRAYS_DONT_MATCH", http.StatusBadRequest},
	TooManySimultaneousQueries:       {"TOO_MANY_SIMULTANEOUS_QUERIES", http.StatusServiceUnavailable},
	NetworkError:                     {"NETWORK_ERROR", http.StatusServiceUnavailable},
	NotAnAggregate:                   {"NOT_AN_AGGREGATE", http.StatusBadRequest},
	NoSuchDataPart:                   {"NO_SUCH_DATA_PART", http.StatusBadRequest},
	NoReplicaHasPart:                 {"NO_REPLICA_HAS_PART", http.StatusServiceUnavailable},
	DuplicateDataPart:                {"DUPLICATE_DATA_PART", http.StatusConflict},
	Aborted:                          {"ABORTED", http.StatusServiceUnavailable},
	MemoryLimitExceeded:              {"MEMORY_LIMIT_EXCEEDED", http.StatusServiceUnavailable},
	TableIsReadOnly:                  {"TABLE_IS_READ_ONLY", http.StatusServiceUnavailable},
	NotEnoughSpace:                   {"NOT_ENOUGH_SPACE", http.StatusInternalServerError},
	CorruptedData:                    {"CORRUPTED_DATA", http.StatusInternalServerError},
	TooManyParts:                     {"TOO_MANY_PARTS", http.StatusServiceUnavailable},
	UnionAllResultStructuresMismatch: {"UNION_ALL_RESULT_STRUCTURES_MISMATCH", http.StatusBadRequest},
	AllConnectionTriesFailed:         {"ALL_CONNECTION_TRIES_FAILED", http.StatusServiceUnavailable},
	TooFewLiveReplicas:               {"TOO_FEW_LIVE_REPLICAS", http.StatusServiceUnavailable},
	UnknownStatusOfInsert:            {"UNKNOWN_STATUS_OF_INSERT", http.StatusServiceUnavailable},
	Unfinished:                       {"UNFINISHED", http.StatusServiceUnavailable},
	MetadataMismatch:                 {"METADATA_MISMATCH", http.StatusServiceUnavailable},
	CannotInsertNullInOrdinaryColumn: {"CANNOT_INSERT_NULL_IN_ORDINARY_COLUMN", http.StatusBadRequest},
	AllReplicasAreStale:              {"ALL_REPLICAS_ARE_STALE", http.StatusServiceUnavailable},
	SessionNotFound:                  {"SESSION_NOT_FOUND", http.StatusNotFound},
	NoCommonType:                     {"NO_COMMON_TYPE", http.StatusBadRequest},
	QueryWasCancelled:                {"QUERY_WAS_CANCELLED", http.StatusInternalServerError},
	TooManyRowsOrBytes:               {"TOO_MANY_ROWS_OR_BYTES", http.StatusBadRequest},
	DecimalOverflow:                  {"DECIMAL_OVERFLOW", http.StatusBadRequest},
	CannotCompileRegexp:              {"CANNOT_COMPILE_REGEXP", http.StatusBadRequest},
	UnknownCodec:                     {"UNKNOWN_CODEC", http.StatusBadRequest},
	UnknownQueryParameter:            {"UNKNOWN_QUERY_PARAMETER", http.StatusBadRequest},
	BadQueryParameter:                {"BAD_QUERY_PARAMETER", http.StatusBadRequest},
	UnknownPolicy:                    {"UNKNOWN_POLICY", http.StatusBadRequest},
	AccessDenied:                     {"ACCESS_DENIED", http.StatusForbidden},
	AuthenticationFailed:             {"AUTHENTICATION_FAILED", http.StatusForbidden},
	ClusterDoesntExist:               {"CLUSTER_DOESNT_EXIST", http.StatusBadRequest},
	IllegalFinal:                     {"ILLEGAL_FINAL", http.StatusBadRequest},
	ReadonlySetting:                  {"READONLY_SETTING", http.StatusBadRequest},
	AlterOfColumnIsForbidden:         {"ALTER_OF_COLUMN_IS_FORBIDDEN", http.StatusBadRequest},
	NoSuchProjectionInTable:          {"NO_SUCH_PROJECTION_IN_TABLE", http.StatusBadRequest},
	IllegalProjection:                {"ILLEGAL_PROJECTION", http.StatusBadRequest},
	ProjectionNotUsed:                {"PROJECTION_NOT_USED", http.StatusBadRequest},
	HaveDependentObjects:             {"HAVE_DEPENDENT_OBJECTS", http.StatusBadRequest},
	DeduplicationIsNotPossible:       {"DEDUPLICATION_IS_NOT_POSSIBLE", http.StatusBadRequest},
	CannotOpenFile:                   {"CANNOT_OPEN_FILE", http.StatusBadRequest},
	IncompatibleColumns:              {"INCOMPATIBLE_COLUMNS", http.StatusBadRequest},
	DropSizeExceeded:                 {"TABLE_SIZE_EXCEEDS_MAX_DROP_SIZE_LIMIT", http.StatusBadRequest},
	S3Error:                          {"S3_ERROR", http.StatusBadRequest},
	BackupAlreadyExists:              {"BACKUP_ALREADY_EXISTS", http.StatusBadRequest},
	BackupNotFound:                   {"BACKUP_NOT_FOUND", http.StatusNotFound},
	BackupVersionNotSupported:        {"BACKUP_VERSION_NOT_SUPPORTED", http.StatusBadRequest},
	BackupDamaged:                    {"BACKUP_DAMAGED", http.StatusBadRequest},
	WrongBaseBackup:                  {"WRONG_BASE_BACKUP", http.StatusBadRequest},
	BackupEntryNotFound:              {"BACKUP_ENTRY_NOT_FOUND", http.StatusNotFound},
	CannotRestoreTable:               {"CANNOT_RESTORE_TABLE", http.StatusBadRequest},
	CannotBackupTable:                {"CANNOT_BACKUP_TABLE", http.StatusBadRequest},
	KeeperException:                  {"KEEPER_EXCEPTION", http.StatusServiceUnavailable},
	StdException:                     {"STD_EXCEPTION", http.StatusInternalServerError},
}

// String returns the name of the code, such as TABLE_IS_READ_ONLY.
func (c Code) String() string {
	if description, ok := descriptions[c]; ok {
		return description.name
	}
	return descriptions[StdException].name
}

// HTTPStatus returns the status that the HTTP interface sends with the code.
func (c Code) HTTPStatus() int {
	if description, ok := descriptions[c]; ok {
		return description.httpStatus
	}
	return http.StatusInternalServerError
}

// IsRetryable reports whether the same request can succeed later.
func (c Code) IsRetryable() bool { return c.HTTPStatus() == http.StatusServiceUnavailable }
