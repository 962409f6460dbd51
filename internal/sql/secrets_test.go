package sql

import "testing"

func TestHideSecretsCutsEachKindOfSecret(t *testing.T) {
	for _, prefix := range []string{
		"CREATE TABLE k (a UInt8) ENGINE = Kafka SETTINGS kafka_sasl_password",
		"CREATE TABLE k (a UInt8) ENGINE = Kafka SETTINGS `ssl.Key.Password",
		"CREATE TABLE k (a UInt8) ENGINE = Kafka SETTINGS `sasl.jaas.config",
		"CREATE DICTIONARY d (a UInt8) PRIMARY KEY a SOURCE(CLICKHOUSE(PASSWORD",
		"BACKUP TABLE t TO s3(",
		"RESTORE TABLE t FROM AzureBlobStorage(",
	} {
		if actual, expected := HideSecrets(prefix+" 'secret'"), prefix+" = '[HIDDEN]' ..."; actual != expected {
			t.Errorf("HideSecrets returned %q, expected %q", actual, expected)
		}
	}
	for _, text := range []string{"USE default", "ALTER TABLE s3 DROP COLUMN password"} {
		if actual := HideSecrets(text); actual != text {
			t.Errorf("HideSecrets(%q) returned %q", text, actual)
		}
	}
}
