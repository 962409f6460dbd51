package ddl

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// KafkaSettings are the settings of a Kafka table.
type KafkaSettings struct {
	Brokers, Topics             []string
	GroupName, ClientID, Format string
	// KeepsBadMessages gives a message that cannot be parsed a row with _error and _raw_message.
	KeepsBadMessages bool
	// StartsAtEnd skips the messages that a topic has when it is first read, unless the group has offsets.
	StartsAtEnd     bool
	MaxMessageCount int // Of one insert.
	FlushInterval   time.Duration
	UsesTLS         bool
	// The files are on each node. SASLMechanism is empty without SASL.
	CAFile, CertificateFile, KeyFile      string
	SASLMechanism, SASLUser, SASLPassword string
	Input                                 settings.Settings // For the reader of Format.
}

// The values of KafkaSettings.SASLMechanism.
const (
	SASLPlain    = "PLAIN"
	SASLScram256 = "SCRAM-SHA-256"
	SASLScram512 = "SCRAM-SHA-512"
)

const kafkaPasswordSetting = "kafka_sasl_password"

var (
	// positionalKafkaSettings are the arguments of the engine. The first four are required.
	positionalKafkaSettings = strings.Fields(`kafka_broker_list kafka_topic_list kafka_group_name kafka_format kafka_row_delimiter kafka_schema
		kafka_num_consumers kafka_max_block_size kafka_skip_broken_messages`)
	// ignoredKafkaSettings tune ClickHouse's threads, its producer, or where it keeps offsets.
	ignoredKafkaSettings = strings.Fields(`kafka_commit_every_batch kafka_commit_on_select kafka_compression_codec kafka_compression_level
		kafka_consumer_reschedule_ms kafka_keeper_path kafka_max_rows_per_message kafka_num_consumers kafka_poll_max_batch_size
		kafka_poll_timeout_ms kafka_replica_name kafka_thread_per_consumer`)
	// kafkaInputSettings are the settings of a statement that apply to messages.
	kafkaInputSettings = strings.Fields(`date_time_input_format format_csv_delimiter input_format_import_nested_json input_format_null_as_default
		input_format_skip_unknown_fields`)
	brokerAddressPattern = regexp.MustCompile(`^(\[[0-9a-fA-F:.]+\]|[\w.-]+)(:\d{1,5})?$`)
	topicNamePattern     = regexp.MustCompile(`^[a-zA-Z0-9._-]{1,249}$`)
)

// defineKafkaTable sets the settings of table. Its definition, which users can read, gets no password.
func defineKafkaTable(table *Table, statement *sql.CreateTable) error {
	values := map[string]string{}
	for index, argument := range statement.Engine.Arguments {
		if index == len(positionalKafkaSettings) {
			return errcode.New(errcode.NumberOfArgumentsDoesntMatch, "Kafka takes at most %d arguments; use SETTINGS", index)
		}
		text := sql.ColumnName(argument)
		if literal, isLiteral := argument.(*sql.Literal); isLiteral {
			if value, isString := literal.Value.(string); isString {
				text = value
			}
		}
		values[positionalKafkaSettings[index]] = text
	}
	for _, setting := range statement.TableSettings {
		values[setting.Name] = setting.Value
	}
	if password, isSet := values[kafkaPasswordSetting]; password == sql.HiddenSecret {
		return errcode.New(errcode.BadArguments, "%s is the placeholder of SHOW CREATE; give the password", kafkaPasswordSetting)
	} else if isSet {
		table.KafkaPassword, values[kafkaPasswordSetting] = password, sql.HiddenSecret
	}
	table.Definition.Settings = values
	_, err := table.ParseKafkaSettings()
	return err
}

// kafkaSettingReader removes each setting that it reads from values, and records the first error.
type kafkaSettingReader struct {
	values map[string]string
	err    error
}

func (r *kafkaSettingReader) fail(name, problem string) {
	r.err = cmp.Or(r.err, errcode.New(errcode.BadArguments, "the setting %s %s", name, problem))
}

func (r *kafkaSettingReader) readText(name string) string {
	defer delete(r.values, name)
	return r.values[name]
}

func (r *kafkaSettingReader) readRequired(name string) string {
	value := r.readText(name)
	if value == "" {
		r.fail(name, "is required")
	}
	return value
}

func (r *kafkaSettingReader) readList(name, elementDescription string, isValid func(string) bool) []string {
	elements := column.MapSlice(strings.Split(r.readRequired(name), ","), strings.TrimSpace)
	if slices.ContainsFunc(elements, func(element string) bool { return !isValid(element) }) {
		r.fail(name, "must be a comma-separated list of "+elementDescription)
	}
	slices.Sort(elements)
	return slices.Compact(elements)
}

// readChoice ignores letter case. The first choice is the default.
func (r *kafkaSettingReader) readChoice(name, advice string, choices ...string) string {
	value := cmp.Or(r.readText(name), choices[0])
	index := slices.IndexFunc(choices, func(choice string) bool { return strings.EqualFold(choice, value) })
	if index < 0 {
		r.fail(name, "must be one of "+strings.Join(column.MapSlice(choices, sql.QuoteString), ", ")+advice)
		return ""
	}
	return choices[index]
}

// readCount returns defaultValue for 0, as ClickHouse does.
func (r *kafkaSettingReader) readCount(name string, defaultValue int) int {
	value, err := strconv.ParseUint(cmp.Or(r.readText(name), "0"), 10, 31)
	if err != nil {
		r.fail(name, "must be an integer from 0 to 2147483647")
	}
	return cmp.Or(int(value), defaultValue)
}

// ParseKafkaSettings returns the settings of a Kafka table. No error has a value of theirs.
func (t *Table) ParseKafkaSettings() (KafkaSettings, error) {
	const deadLetterAdvice = "; to keep bad messages in a table, set kafka_handle_error_mode = 'stream', and add a view WHERE _error != ''"
	r := &kafkaSettingReader{values: maps.Clone(t.Definition.Settings)}
	s := KafkaSettings{
		Brokers: r.readList("kafka_broker_list", "host:port", brokerAddressPattern.MatchString), Topics: r.readList("kafka_topic_list", "topic names", topicNamePattern.MatchString),
		GroupName: r.readRequired("kafka_group_name"), Format: r.readRequired("kafka_format"), ClientID: cmp.Or(r.readText("kafka_client_id"), "lodestone"),
		KeepsBadMessages: r.readChoice("kafka_handle_error_mode", deadLetterAdvice, "default", "stream") == "stream",
		StartsAtEnd:      r.readChoice("kafka_auto_offset_reset", "", "earliest", "latest") == "latest",
		MaxMessageCount:  r.readCount("kafka_max_block_size", 1<<16),
		FlushInterval:    time.Duration(r.readCount("kafka_flush_interval_ms", 1000)) * time.Millisecond,
		Input:            settings.Default(),
	}
	r.readChoice("kafka_skip_broken_messages", deadLetterAdvice, "0")
	r.readChoice("kafka_row_delimiter", "", "\n", "\x00")
	r.readChoice("kafka_schema", "", "")
	r.readSecurity(&s, t.KafkaPassword)
	for _, name := range slices.Sorted(maps.Keys(r.values)) {
		switch {
		case slices.Contains(kafkaInputSettings, name):
			r.err = cmp.Or(r.err, s.Input.Set(name, r.values[name]))
		case !slices.Contains(ignoredKafkaSettings, name):
			return s, errcode.New(errcode.UnknownSetting, "the setting %.100q of a Kafka table is unknown or not supported", name)
		}
	}
	if r.err != nil {
		return s, r.err
	}
	_, err := format.NewMessageDecoder(s.Format, format.ReaderOptions{Fields: ListFields(t.Definition)})
	return s, err
}

func (r *kafkaSettingReader) readSecurity(s *KafkaSettings, password string) {
	const protocolSetting = "kafka_security_protocol"
	protocol := r.readChoice(protocolSetting, "", "plaintext", "ssl", "sasl_plaintext", "sasl_ssl")
	s.UsesTLS = strings.HasSuffix(protocol, "ssl")
	s.CAFile, s.CertificateFile, s.KeyFile = r.readText("kafka_ssl_ca_location"), r.readText("kafka_ssl_certificate_location"), r.readText("kafka_ssl_key_location")
	if !s.UsesTLS && s.CAFile+s.CertificateFile+s.KeyFile != "" {
		r.fail(protocolSetting, "must be 'ssl' or 'sasl_ssl' for the kafka_ssl settings to apply")
	}
	if (s.CertificateFile == "") != (s.KeyFile == "") {
		r.fail("kafka_ssl_certificate_location", "and kafka_ssl_key_location need each other")
	}
	if strings.HasPrefix(protocol, "sasl") {
		s.SASLMechanism = r.readChoice("kafka_sasl_mechanism", "", SASLPlain, SASLScram256, SASLScram512)
		s.SASLUser, s.SASLPassword = r.readRequired("kafka_sasl_username"), password
		r.readRequired(kafkaPasswordSetting)
	} else if r.readText("kafka_sasl_mechanism")+r.readText("kafka_sasl_username")+r.readText(kafkaPasswordSetting) != "" {
		r.fail(protocolSetting, "must be 'sasl_ssl' or 'sasl_plaintext' for the kafka_sasl settings to apply")
	}
}

// ListFields returns the names and types of the columns of table.
func ListFields(table *schema.Table) []column.Field {
	return column.MapSlice(table.Columns, func(c schema.Column) column.Field { return column.Field{Name: c.Name, Type: c.Type} })
}
