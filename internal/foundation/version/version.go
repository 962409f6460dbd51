// Package version states the ClickHouse version that Lodestone reports to clients.
package version

// Clients choose features from these numbers. Kafka Connect requires at least 23.3.
const (
	ClickHouse      = "25.8.1.1"
	ClickHouseMajor = 25
	ClickHouseMinor = 8
	ClickHousePatch = 1
	// ProtocolRevision is the revision of the native protocol.
	ProtocolRevision = 54460
)
