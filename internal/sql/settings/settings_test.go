package settings

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestSetParsesValues(t *testing.T) {
	actual, expected := Default(), Default()
	for name, value := range map[string]string{
		"insert_deduplication_token": "a", "insert_deduplicate": "false", "max_execution_time": "1.5",
		"max_memory_usage": "2Gi", "read_scope": "REPLICA", "insert_quorum": "auto", "extremes": "false",
	} {
		if err := actual.Set(name, value); err != nil {
			t.Errorf("Set(%s, %s): %v", name, value, err)
		}
	}
	expected.InsertDeduplicationToken, expected.InsertDeduplicate, expected.MaxExecutionTime = "a", false, 1500*time.Millisecond
	expected.MaxMemoryUsage, expected.ReadScope = 2<<30, ReadScopeReplica
	if actual != expected {
		t.Errorf("settings %+v, expected %+v", actual, expected)
	}
}

func TestSetRefusesValues(t *testing.T) {
	for _, testCase := range []struct {
		name, value string
		expected    errcode.Code
	}{
		{"no_such_setting", "1", errcode.UnknownSetting},
		{"max_threads", "-1", errcode.BadArguments},
		{"max_threads", "1M", errcode.ArgumentOutOfBound},
		{"max_memory_usage", "99999999999Ti", errcode.BadArguments},
		{"max_execution_time", "nan", errcode.BadArguments},
		{"read_scope", "shard", errcode.BadArguments},
		{"additional_result_filter", "a = 1", errcode.NotImplemented},
		{"materialize_ttl_after_modify", "0", errcode.NotImplemented},
		{"insert_quorum", "3", errcode.NotImplemented},
		{"readonly", "0", errcode.Readonly},
	} {
		original := Default()
		original.Readonly = 1
		actual := original
		if err := actual.Set(testCase.name, testCase.value); !errcode.Is(err, testCase.expected) || actual != original {
			t.Errorf("Set(%s, %s): error %v, expected %s and no change", testCase.name, testCase.value, err, testCase.expected)
		}
	}
}

func TestListedValuesAreAccepted(t *testing.T) {
	actual := Default()
	for _, description := range actual.List() {
		if err := actual.Set(description.Name, description.Value); err != nil || description.Value != description.Default {
			t.Errorf("setting %+v: error %v", description, err)
		}
	}
	expected := Default()
	if expected.IsAsyncInsertDeduplicateSet = true; actual != expected {
		t.Errorf("settings %+v, expected the defaults", actual)
	}
}
