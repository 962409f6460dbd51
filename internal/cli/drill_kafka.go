package cli

import (
	"os"
	"os/signal"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/twmb/franz-go/pkg/kfake"

	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
)

func registerSourceFlags(set *pflag.FlagSet, options *drill.Options) {
	set.StringVar(&options.Source, "source", options.Source, "http: clients insert the rows; kafka: the cluster consumes them from a topic")
	set.StringVar(&options.Kafka.Brokers, "kafka-brokers", options.Kafka.Brokers,
		"host:port,... of brokers without TLS or SASL, on which the drill creates and deletes a topic; default: it starts a stand-in")
	set.StringVar(&options.Kafka.Format, "kafka-format", options.Kafka.Format, "format of the messages: JSONEachRow, CSV, TSV or RowBinary")
	set.BoolVar(&options.Kafka.IsCompressed, "kafka-lz4", options.Kafka.IsCompressed, "compress the messages")
	set.IntVar(&options.Kafka.PartitionsPerShard, "kafka-partitions", options.Kafka.PartitionsPerShard, "partitions for each shard, with rates by Zipf's law")
	set.BoolVar(&options.Kafka.ComparesHTTP, "compare-http", options.Kafka.ComparesHTTP,
		"also insert the topic's rows over HTTP, and compare the CPU time; needs --loss none --live-rate 0")
}

func newDrillBrokerCommand() *cobra.Command {
	var port int
	command := &cobra.Command{
		Use:   "broker",
		Short: "Run the drill's stand-in for Kafka, franz-go's kfake, on loopback and in memory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			signals := make(chan os.Signal, 2)
			signal.Notify(signals, drill.CutSignal, drill.ReconnectSignal)
			broker, err := kafkaload.StartBroker(kfake.Ports(port), kfake.AllowAutoTopicCreation())
			if err != nil {
				return err
			}
			defer broker.Close()
			for {
				select {
				case received := <-signals:
					broker.SetCut(received == drill.CutSignal)
				case <-command.Context().Done():
					return nil
				}
			}
		},
	}
	command.Flags().IntVar(&port, "port", 9092, "port to listen on")
	return command
}
