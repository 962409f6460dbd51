package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/kafkaload"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// The sources of a drill's rows.
const (
	SourceHTTP  = "http"
	SourceKafka = "kafka"
)

// The faults of the broker that a drill has started.
const (
	CutBroker    Fault = "cut-broker" // It closes every connection.
	FreezeBroker Fault = "freeze-broker"
)

// The signals that make the process of the broker cut and accept connections.
const (
	CutSignal       = syscall.SIGUSR1
	ReconnectSignal = syscall.SIGUSR2
)

// KafkaOptions configures a drill whose Source is SourceKafka. Each row is one message.
type KafkaOptions struct {
	// Brokers is a comma-separated list of addresses. If it is empty, the drill starts a broker.
	Brokers            string `json:"brokers,omitempty"`
	Format             string `json:"format"`
	IsCompressed       bool   `json:"is_compressed"` // With LZ4.
	PartitionsPerShard int    `json:"partitions_per_shard"`
	// ComparesHTTP also sends the backlog to another table as inserts with tokens, in the same format and compression.
	ComparesHTTP bool `json:"compares_http,omitempty"`
}

// KafkaResult holds the measurements of such a drill. CPU time is that of the nodes and coordinators until merges have ended.
type KafkaResult struct {
	Broker                       string  `json:"broker"`
	StoredMessages               int64   `json:"stored_messages"`
	AbortedMessages              int64   `json:"aborted_messages"`
	CurrentSeconds               float64 `json:"current_seconds"`
	CPUSecondsPerMillionRows     float64 `json:"cpu_seconds_per_million_rows"`
	PeakNodeMemoryBytes          int64   `json:"peak_node_memory_bytes"`
	HTTPSeconds                  float64 `json:"http_seconds,omitempty"`
	HTTPCPUSecondsPerMillionRows float64 `json:"http_cpu_seconds_per_million_rows,omitempty"`
}

func (o Options) validateSource(controlsProcesses bool) error {
	isBrokerFault := o.Fault == CutBroker || o.Fault == FreezeBroker
	switch k := o.Kafka; {
	case isBrokerFault && (o.Source != SourceKafka || k.Brokers != ""):
		return fmt.Errorf("fault %s needs the source kafka, and the drill's own broker", o.Fault)
	case o.Fault == Fork && o.Source != SourceKafka:
		return fmt.Errorf("fault %s needs the source kafka", o.Fault)
	case o.Source == "" || o.Source == SourceHTTP:
		return nil
	case o.Source != SourceKafka:
		return fmt.Errorf("source %q is not http or kafka", o.Source)
	case !controlsProcesses || o.Loss == LossExternal || o.Fault == AbsentHolder:
		return errors.New("the source kafka needs a local drill, without the loss external and the fault absent-holder")
	case !slices.Contains([]string{"JSONEachRow", "CSV", "TSV", "RowBinary"}, k.Format) || k.PartitionsPerShard < 1:
		return fmt.Errorf("the format %q must be JSONEachRow, CSV, TSV or RowBinary, and the partition count %d at least 1", k.Format, k.PartitionsPerShard)
	case k.ComparesHTTP && (o.Loss != LossNone || o.Fault != "" || o.LiveRowsPerSecond != 0):
		return errors.New("a comparison with HTTP needs the loss none, a live rate of 0 and no fault")
	}
	return nil
}

// kafkaDrill takes the place of Seed and Load: the backlog and the live rows go to a topic, and the cluster consumes it.
type kafkaDrill struct {
	*load
	sender *kafkaSender
	broker *localcluster.Process // Nil for real brokers.
	meters meters                // Of all servers.
	result KafkaResult
}

func loadFromKafka(ctx context.Context, target *Target, options Options) (*Record, *Report, error) {
	d := &kafkaDrill{load: newLoad(target, options)}
	d.meters = slices.Clone(d.coordinators)
	for _, shard := range d.shards {
		d.meters = append(d.meters, shard.meters...)
	}
	err := d.run(ctx)
	record := &Record{Table: options.getTable(), Seed: options.Seed}
	if d.sender != nil {
		record.Batches = d.sender.batches
	}
	d.reporter.update(func(report *Report) { report.Kafka = &d.result })
	return record, d.reporter.finish(), err
}

func (d *kafkaDrill) run(ctx context.Context) (err error) {
	options, brokers := d.options, d.options.Kafka.Brokers
	if d.result.Broker = brokers; brokers == "" {
		if brokers, err = d.startBroker(ctx); err != nil {
			return err
		}
		defer d.broker.Kill()
	}
	topic := fmt.Sprintf("lodestone-drill-%d-%d", options.Seed, d.startTime.Unix())
	if d.sender, err = newKafkaSender(strings.Split(brokers, ","), topic, options); err != nil {
		return err
	}
	defer d.sender.Close()
	createContext, cancel := context.WithTimeout(ctx, options.AttemptTimeout)
	defer cancel()
	if err := d.sender.CreateTopic(createContext, d.sender.partitionCount); err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), options.AttemptTimeout)
		defer cancel()
		if err := d.sender.DeleteTopic(ctx); err != nil {
			d.reporter.addEvent(EventStep, "warning: the topic %s was not deleted: %v", topic, err)
		}
	}()
	d.reporter.addEvent(EventStep, "consuming %d partitions of %s from %s", d.sender.partitionCount, options.Kafka.Format, d.result.Broker)
	declarations := column.MapSlice(workload.EventFields, func(field column.Field) string { return field.Name + " " + field.Type.String() })
	err = d.runDDL(ctx,
		fmt.Sprintf("CREATE TABLE IF NOT EXISTS %s (%s) ENGINE = Kafka('%s', '%s', 'lodestone-drill', '%s')",
			d.getQueue(), strings.Join(declarations, ", "), brokers, topic, options.Kafka.Format),
		fmt.Sprintf("CREATE MATERIALIZED VIEW IF NOT EXISTS %[1]s_view TO %[1]s AS SELECT * FROM %s", options.getTable(), d.getQueue()))
	if err == nil {
		err = d.runLoad(ctx)
	}
	if err == nil && options.Kafka.ComparesHTTP {
		d.result.HTTPSeconds, d.result.HTTPCPUSecondsPerMillionRows, err = d.insertOverHTTP(ctx, options.Table+"_http")
	}
	return err
}

func (d *kafkaDrill) getQueue() string { return d.options.getTable() + "_queue" }

func (d *kafkaDrill) startBroker(ctx context.Context) (address string, err error) {
	var port int
	if err := d.target.Processes.ReservePorts(&port); err != nil {
		return "", err
	}
	address = config.JoinAddress(config.LoopbackHost, port)
	d.broker, d.result.Broker = d.target.Processes.NewServerProcess("broker", address, "drill", "broker", "--port", fmt.Sprint(port)), "kfake"
	return address, d.broker.Start(ctx)
}

// runLoad sends live rows throughout the stages, and then waits until all are stored.
func (d *kafkaDrill) runLoad(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	stop := make(chan struct{})
	group.Go(func() error { return d.sender.sendLiveRows(groupContext, stop) })
	group.Go(func() error {
		defer close(stop)
		return d.runStages(groupContext)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	d.result.StoredMessages, d.result.AbortedMessages = d.sender.countRows(Produced), d.sender.countRows(Refused)
	return d.waitForMessages(ctx, d.result.StoredMessages)
}

func (d *kafkaDrill) runStages(ctx context.Context) error {
	options := d.options
	// The view is known to work before the loss, and a rollback returns to offsets that are stored again afterwards.
	if err := runInOrder(ctx, d.sendProbe, d.saveSnapshot, d.sendProbe); err != nil {
		return err
	}
	if err := d.runDDL(ctx, "SYSTEM STOP KAFKA CONSUMERS "+d.getQueue()); err != nil {
		return err
	}
	backlogRows := options.BacklogRows * len(d.shards)
	d.reporter.addEvent(EventStep, "stopped the consumers; producing a backlog of %d messages", backlogRows)
	if err := d.sender.sendBacklog(ctx, backlogRows, d.reporter.startProgress("produce", int64(backlogRows))); err != nil {
		return err
	}
	if options.Kafka.ComparesHTTP { // The first load of a process also pays for the page faults of its memory.
		if _, _, err := d.insertOverHTTP(ctx, options.Table+"_warmup"); err != nil {
			return err
		}
	}
	startRows, err := d.countStoredRows(ctx)
	if err != nil {
		return err
	}
	startUsage, _ := d.meters.measure(ctx)
	startTime, expectedRows := time.Now(), d.sender.countRows(Produced)
	d.reporter.addEvent(EventResume, "starting the consumers; the clock starts")
	if err := d.runDDL(ctx, "SYSTEM START KAFKA CONSUMERS "+d.getQueue()); err != nil {
		return err
	}
	stop := make(chan struct{})
	defer close(stop)
	go d.meters.run(ctx, stop)
	waitForShare := func(divisor int64) func(context.Context) error {
		return func(ctx context.Context) error {
			return d.waitForMessages(ctx, startRows+(expectedRows-startRows)/divisor)
		}
	}
	if err := runInOrder(ctx, waitForShare(8), d.loseRegistry, waitForShare(3), d.injectFault, waitForShare(1)); err != nil {
		return err
	}
	d.result.CurrentSeconds = time.Since(startTime).Seconds()
	d.reporter.addEvent(EventCurrent, "the backlog is stored")
	d.result.CPUSecondsPerMillionRows, err = d.measureCPU(ctx, options.getTable(), startUsage, expectedRows-startRows)
	return err
}

func runInOrder(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *kafkaDrill) sendProbe(ctx context.Context) error {
	for partition := range d.sender.partitionCount {
		if err := d.sender.sendBatch(ctx, partition, probeRows, kafkaload.Plain); err != nil {
			return err
		}
	}
	return d.waitForMessages(ctx, d.sender.countRows(Produced))
}

func (d *kafkaDrill) saveSnapshot(ctx context.Context) error {
	if d.options.Loss != LossRollback {
		return nil
	}
	return d.target.Processes.SaveSnapshot(ctx, d.target.getSnapshotPath())
}

func (d *kafkaDrill) countStoredRows(ctx context.Context) (rowCount int64, err error) {
	text, err := d.shards[0].query(ctx, d.options.Timeout, "SELECT count() FROM "+d.options.getTable()+"_all")
	if err == nil {
		_, err = fmt.Sscan(text, &rowCount)
	}
	return rowCount, err
}

// waitForMessages only counts. Verify finds a lost row that a doubled one hides.
func (d *kafkaDrill) waitForMessages(ctx context.Context, expectedCount int64) error {
	var rowCount int64
	err := waitUntil(ctx, d.options.Timeout, func() (_ bool, err error) {
		if rowCount, err = d.countStoredRows(ctx); err == nil && rowCount < expectedCount {
			time.Sleep(countInterval)
		}
		return rowCount >= expectedCount, err
	})
	if err != nil {
		problems, _ := d.shards[0].query(ctx, d.options.AttemptTimeout,
			"SELECT DISTINCT state, last_exception FROM clusterAllReplicas('{cluster}', system.kafka_consumers) LIMIT 5")
		return fmt.Errorf("wait for %d rows, of which %d are stored: %w; the consumers report %q", expectedCount, rowCount, err, problems)
	}
	return nil
}

// countInterval keeps the CPU time of the counting queries out of the measurement.
const countInterval = 100 * time.Millisecond

func (d *kafkaDrill) loseRegistry(ctx context.Context) (err error) {
	processes := d.target.Processes
	if d.options.Loss == LossNone {
		return nil
	}
	d.reporter.addEvent(EventLoss, "loss %s, while the consumers write", d.options.Loss)
	switch d.options.Loss {
	case LossWipe:
		err = Damage(ctx, d.target, d.options)
	case LossRollback:
		err = processes.RestoreSnapshot(ctx, d.target.getSnapshotPath())
	case LossErase:
		err = processes.EraseCoordinators(ctx)
	case LossColdStart:
		if err = processes.KillAllAndEraseCoordinators(); err == nil {
			err = processes.StartAll(ctx)
		}
	}
	if err != nil || !d.options.ManualRestore {
		return err
	}
	if err := sleepUntil(ctx, time.Now().Add(d.options.OutageDuration)); err != nil {
		return err
	}
	d.reporter.addEvent(EventRestore, "SYSTEM RESTORE REPLICA on all replicas at once")
	return d.runOnShards(ctx, (*shardLoad).restore)
}

func (d *kafkaDrill) injectFault(ctx context.Context) error {
	fault, endTime := d.options.Fault, time.Now().Add(d.options.FaultDuration)
	switch fault {
	case "":
		return nil
	case Fork:
		return d.forkShard(ctx)
	case CutBroker, FreezeBroker:
		d.reporter.addInterval(EventFault, endTime, fmt.Sprintf("%s, for %s", fault, d.options.FaultDuration))
		if fault == FreezeBroker {
			return pauseUntil(ctx, d.broker, endTime)
		}
		return errors.Join(d.broker.SendSignal(CutSignal), sleepUntil(ctx, endTime), d.broker.SendSignal(ReconnectSignal))
	}
	return d.shards[0].applyFaultNow(ctx)
}

func (d *kafkaDrill) syncReplicas(ctx context.Context, table string) error {
	return d.runDDL(ctx, "SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' "+table)
}

// measureCPU waits until every replica has the rows of table and no merge runs, and returns the CPU-seconds for a million rows.
func (d *kafkaDrill) measureCPU(ctx context.Context, table string, start Usage, rowCount int64) (float64, error) {
	if err := d.syncReplicas(ctx, table); err != nil {
		return 0, err
	}
	err := waitUntil(ctx, d.options.Timeout, func() (bool, error) {
		if !d.options.Kafka.ComparesHTTP { // Live rows keep merges running.
			return true, nil
		}
		time.Sleep(countInterval)
		count, err := d.shards[0].query(ctx, d.options.Timeout, "SELECT count() FROM clusterAllReplicas('{cluster}', system.merges)")
		return count == "0", err
	})
	usage, peakBytes := d.meters.measure(ctx)
	if table == d.options.getTable() {
		d.result.PeakNodeMemoryBytes = peakBytes
	}
	return divide(usage.CPUSeconds-start.CPUSeconds, float64(rowCount)/1e6), err
}
