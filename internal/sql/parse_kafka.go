package sql

import (
	"regexp"
	"slices"
	"strings"
)

// KafkaAction is the operation of SystemKafka.
type KafkaAction string

// The Kafka operations, as spelled in SQL. ClickHouse has none of them.
const (
	StopKafkaConsumers  KafkaAction = "STOP KAFKA CONSUMERS"
	StartKafkaConsumers KafkaAction = "START KAFKA CONSUMERS"
	ResetKafkaTopic     KafkaAction = "RESET KAFKA TOPIC"
)

// SystemKafka is a SYSTEM statement about a Kafka table.
type SystemKafka struct {
	Options
	Kind    KafkaAction
	Table   TableName
	TopicID string // ResetKafkaTopic: the ID that the topic had before it was created again.
}

// parseSystemKafka returns nil if another SYSTEM statement follows.
func (p *parser) parseSystemKafka() *SystemKafka {
	statement := &SystemKafka{Kind: acceptAny(p, StopKafkaConsumers, StartKafkaConsumers, ResetKafkaTopic)}
	if statement.Kind == "" {
		return nil
	}
	p.acceptOnCluster()
	if statement.Kind == ResetKafkaTopic {
		statement.TopicID = p.parseString()
		p.expect("FROM")
	}
	statement.Table = p.parseTableName()
	p.acceptOnCluster()
	return statement
}

// HiddenSecret stands for a password in every output.
const HiddenSecret = "[HIDDEN]"

// secretPattern also matches the spellings of Kafka's own clients, which a user can try, the source of a dictionary, and the
// remote locations and the password of a backup.
var secretPattern = regexp.MustCompile(`(?i)sasl[._]password|key[._]password|jaas[._]config|\b(source|backup|restore)\b(?s:.*?)\bpassword\b|` +
	`\b(backup|restore)\b(?s:.*?)\b(s3|azureblobstorage)\s*(\(|/\*|--|#)`)

// secretWords has a word of each alternative of secretPattern, which scans only about 10 MB a second.
var secretWords = []string{"PASSWORD", "JAAS", "S3", "AZUREBLOBSTORAGE"}

// HideSecrets returns the text of a statement up to its first secret. It needs no valid syntax.
func HideSecrets(text string) string {
	upperText := strings.ToUpper(text)
	if !slices.ContainsFunc(secretWords, func(word string) bool { return strings.Contains(upperText, word) }) {
		return text
	}
	if location := secretPattern.FindStringIndex(text); location != nil {
		return text[:location[1]] + " = '" + HiddenSecret + "' ..."
	}
	return text
}
