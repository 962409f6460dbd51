package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lodestone.example/lodestone.git/internal/clients/drill"
	"lodestone.example/lodestone.git/internal/config"
)

func newDrillPhaseCommands() []*cobra.Command {
	setUp := newRemoteDrillCommand("setup", "Create the tables and stop merges in the seed's partitions; run it once",
		func(command *cobra.Command, _ []string, target *drill.Target, options drill.Options) error {
			return drill.SetUp(command.Context(), target, options)
		})
	damage := newRemoteDrillCommand("damage", "Delete the table's keys from the registry",
		func(command *cobra.Command, _ []string, target *drill.Target, options drill.Options) error {
			return drill.Damage(command.Context(), target, options)
		}, registerStartFlag)
	return []*cobra.Command{
		setUp,
		newDrillInsertCommand("seed", "Insert the parts that exist before the drill", drill.Seed, registerSeedFlags),
		newDrillInsertCommand("load", "Run the live load, the loss, the restore and the drain", drill.Load,
			registerLoadFlags, registerStartFlag),
		damage, newDrillVerifyCommand(), newDrillReportCommand(),
	}
}

// newRemoteDrillCommand returns a command that connects to the cluster of a cluster file and calls run.
func newRemoteDrillCommand(use, description string,
	run func(*cobra.Command, []string, *drill.Target, drill.Options) error, groups ...drillFlagGroup,
) *cobra.Command {
	var connection connectionFlags
	var flags drillFlags
	var shardRange string
	command := &cobra.Command{
		Use: use, Short: description, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			if connection.configPath == "" {
				return errors.New("--config is required: the drill needs the address of every node")
			}
			options, err := flags.buildOptions(command)
			if err != nil {
				return err
			}
			credentials, _, err := connection.loadOptions()
			if err != nil {
				return err
			}
			cluster, err := config.Load(connection.configPath)
			if err != nil {
				return err
			}
			options.ManualRestore = cluster.Restore == config.RestoreManual
			target, err := drill.Connect(cluster, credentials)
			if err != nil {
				return err
			}
			defer target.Close()
			if options.FirstShard, options.LastShard, err = parseShardRange(shardRange, len(target.Shards)); err != nil {
				return err
			}
			return run(command, arguments, target, options)
		},
	}
	connection.registerFlags(command)
	command.Flags().Lookup("address").Hidden = true
	command.Flags().Lookup("config").Usage = "cluster file ($" + configVariable + ")"
	command.Flags().StringVar(&shardRange, "shards", "", "this generator's shards: N, FIRST-LAST, or I/N for the Ith of N equal shares; default all")
	flags.register(command, groups...)
	return command
}

// parseShardRange returns the first and last shard that text selects.
func parseShardRange(text string, shardCount int) (first, last int, err error) {
	if text == "" {
		return 1, shardCount, nil
	}
	firstText, lastText, isShare := strings.Cut(text, "/")
	if !isShare {
		var isRange bool
		if firstText, lastText, isRange = strings.Cut(text, "-"); !isRange {
			lastText = firstText
		}
	}
	first, firstError := strconv.Atoi(firstText)
	last, lastError := strconv.Atoi(lastText)
	if firstError != nil || lastError != nil || first < 1 || first > last || last > shardCount {
		return 0, 0, fmt.Errorf("--shards is %q, expected N, FIRST-LAST or I/N with numbers from 1 to %d", text, shardCount)
	}
	if isShare {
		return (first-1)*shardCount/last + 1, first * shardCount / last, nil
	}
	return first, last, nil
}

// timeFlag is a time in RFC 3339 format or in Unix seconds.
type timeFlag struct{ value *time.Time }

func (f timeFlag) Type() string { return "time" }

func (f timeFlag) String() string {
	if f.value.IsZero() {
		return ""
	}
	return f.value.Format(time.RFC3339Nano)
}

func (f timeFlag) Set(text string) error {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		*f.value = time.Unix(seconds, 0)
		return nil
	}
	return f.value.UnmarshalText([]byte(text))
}

func registerStartFlag(set *pflag.FlagSet, options *drill.Options) {
	set.Var(timeFlag{&options.StartTime}, "start-at", "wall-clock start, the same on all generators, in Unix seconds or RFC 3339; default now")
}

func newDrillInsertCommand(use, description string, phase drill.Phase, groups ...drillFlagGroup) *cobra.Command {
	var output drillOutput
	var recordPath string
	command := newRemoteDrillCommand(use, description,
		func(command *cobra.Command, _ []string, target *drill.Target, options drill.Options) error {
			// Creating the file first keeps a bad path from costing the record of a whole run.
			file, err := os.Create(recordPath)
			if err != nil {
				return fmt.Errorf("--record: %w", err)
			}
			record, report, err := phase(command.Context(), target, options)
			if saveError := errors.Join(json.NewEncoder(file).Encode(record), file.Close()); report == nil || saveError != nil {
				return errors.Join(err, saveError)
			}
			if err != nil {
				report.AddViolation(fmt.Sprintf("%s did not finish on shards %d-%d: %v", use, options.FirstShard, options.LastShard, err))
			}
			return output.write(command, report)
		}, groups...)
	command.Flags().StringVar(&recordPath, "record", use+"-record.json", "file to which the record of acknowledgements is written, for the verify command")
	output.register(command)
	return command
}

func newDrillVerifyCommand() *cobra.Command {
	var output drillOutput
	command := newRemoteDrillCommand("verify RECORD...", "Compare every replica with the records of seed and load, by content",
		func(command *cobra.Command, paths []string, target *drill.Target, options drill.Options) error {
			records, err := readJSONFiles[drill.Record](paths)
			if err != nil {
				return err
			}
			report, err := drill.Verify(command.Context(), target, options, records...)
			if err != nil {
				return err
			}
			return output.write(command, report)
		})
	command.Args = cobra.MinimumNArgs(1)
	output.register(command)
	return command
}

func newDrillReportCommand() *cobra.Command {
	var output drillOutput
	var faults []string
	command := &cobra.Command{
		Use: "report REPORT...", Short: "Merge the --json reports of several phases and generators, and verify across shards",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports, err := readJSONFiles[drill.Report](paths)
			if err != nil {
				return err
			}
			for _, fault := range faults {
				event, err := parseFaultEvent(fault)
				if err != nil {
					return err
				}
				reports[0].Timeline = append(reports[0].Timeline, event)
			}
			report := drill.MergeReports(reports...)
			command.PrintErr(report.FormatTimeline())
			return output.write(command, report)
		},
	}
	command.Flags().StringArrayVar(&faults, "fault", nil,
		"START=TEXT marks a fault that the operator caused; START..END=TEXT also reports its drain rate. Unix seconds or RFC 3339; repeatable")
	output.register(command)
	return command
}

func parseFaultEvent(text string) (drill.Event, error) {
	event := drill.Event{Kind: drill.EventFault}
	var window string
	window, event.Text, _ = strings.Cut(text, "=")
	startText, endText, hasEnd := strings.Cut(window, "..")
	err := timeFlag{&event.Time}.Set(startText)
	if hasEnd {
		err = errors.Join(err, timeFlag{&event.EndTime}.Set(endText))
	}
	if err != nil || event.Text == "" || hasEnd && !event.EndTime.After(event.Time) {
		return event, fmt.Errorf("--fault is %q, expected START=TEXT or START..END=TEXT with ascending times in Unix seconds or RFC 3339", text)
	}
	return event, nil
}

func readJSONFiles[T any](paths []string) ([]*T, error) {
	values := make([]*T, len(paths))
	for index, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		decoder := json.NewDecoder(file)
		decoder.DisallowUnknownFields()
		values[index] = new(T)
		if err := errors.Join(decoder.Decode(values[index]), file.Close()); err != nil {
			return nil, fmt.Errorf("read %s as a %T: %w", path, *values[index], err)
		}
	}
	return values, nil
}
