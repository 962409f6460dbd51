package kafka

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// guideStepPattern matches a block of commands, and the block of its expected output if one follows directly.
var guideStepPattern = regexp.MustCompile("```sh\n([^`]*)```(?:\n\n```text\n([^`]*)```)?")

// guideFunctions replaces kcat, which the test does not require, by a function that saves the messages in a file with the topic's name.
const guideFunctions = `lodestone() { "$BINARY" "$@"; }
kcat() { [ "$*" = "-P -b $BROKER -t events" ] && cat >events; }
`

// A step with an expected output is repeated until it has that output. Any other runs once, and must succeed.
func TestGuide(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile(filepath.Join(clustertest.GetModuleDirectory(t), "docs/guide.md"))
	require.NoError(t, err)
	steps := guideStepPattern.FindAllStringSubmatch(string(guide), -1)
	if fenceCount := strings.Count(guideStepPattern.ReplaceAllString(string(guide), ""), "```"); fenceCount != 4 {
		t.Fatalf("%d blocks of the guide are in no step, expected the 2 of its first section", fenceCount/2)
	}
	cluster := clustertest.Start(t, localcluster.Options{Restore: config.RestoreManual, NodeCores: 2})
	var brokerPort int
	require.NoError(t, cluster.ReservePorts(&brokerPort))
	brokerAddress, member := config.JoinAddress("127.0.0.1", brokerPort), cluster.Config.Coordinators[0]
	broker := cluster.NewServerProcess("broker", brokerAddress, "drill", "broker", "--port", fmt.Sprint(brokerPort))
	t.Cleanup(broker.Kill)
	require.NoError(t, broker.Start(t.Context()))
	producer, err := kafkaload.NewProducer([]string{brokerAddress}, "events", kgo.AllowAutoTopicCreation())
	require.NoError(t, err)
	t.Cleanup(producer.Close)

	for _, step := range steps {
		commands, expectedOutput, workingDirectory := step[1], step[2], t.TempDir()
		runStep := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.Timeout)
			defer cancel()
			var errorOutput strings.Builder
			command := exec.CommandContext(ctx, "bash", "-eu", "-c", guideFunctions+commands)
			command.Dir, command.Stderr, command.WaitDelay = workingDirectory, &errorOutput, clustertest.Timeout
			command.Env = append(os.Environ(), "BINARY="+clustertest.GetBinary(t), "LODESTONE_CONFIG="+cluster.ConfigPath,
				"BROKER="+brokerAddress, "ETCD="+config.JoinAddress(member.Host, member.ClientPort))
			output, err := command.Output()
			if err != nil {
				return fmt.Errorf("%s%w: %s%s", commands, err, output, &errorOutput)
			}
			if expectedOutput != "" && string(output) != expectedOutput {
				return fmt.Errorf("%soutput %q, expected %q", commands, output, expectedOutput)
			}
			return nil
		}
		if expectedOutput != "" {
			clustertest.WaitUntil(t, "the step has the output of the guide", runStep)
			continue
		}
		require.NoError(t, runStep())
		if strings.Contains(commands, "kcat") {
			messages, err := os.ReadFile(filepath.Join(workingDirectory, "events"))
			require.NoError(t, err)
			for message := range strings.Lines(string(messages)) {
				require.NoError(t, producer.Send(t.Context(), 0, kafkaload.Plain, []byte(strings.TrimSpace(message))))
			}
		}
	}
	// The wipe must have taken effect.
	cluster.Nodes[0].WaitForResult(t, "SELECT count() > 0 FROM clusterAllReplicas('{cluster}', system.restores) WHERE table = 'events'", "1")
}
