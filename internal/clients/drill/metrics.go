package drill

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/cores"
)

const (
	sampleInterval     = time.Second
	transactionsMetric = "lodestone_registry_transactions_total"
)

// Usage is what processes have consumed, according to their /metrics endpoints.
type Usage struct {
	CPUSeconds float64
	// RegistryTransactions and RegistryBytes exclude the ordinary log appends.
	RegistryTransactions, RegistryBytes float64
	RegistryAppends                     float64
	LeaderChanges                       float64 // Of etcd, as seen by a coordinator.
	EpochChanges                        float64 // The epochs that a node has started as the leader of a table.
}

func (u Usage) addScaled(other Usage, factor float64) Usage {
	return Usage{
		CPUSeconds:           u.CPUSeconds + factor*other.CPUSeconds,
		RegistryTransactions: u.RegistryTransactions + factor*other.RegistryTransactions,
		RegistryBytes:        u.RegistryBytes + factor*other.RegistryBytes,
		RegistryAppends:      u.RegistryAppends + factor*other.RegistryAppends,
		LeaderChanges:        u.LeaderChanges + factor*other.LeaderChanges,
		EpochChanges:         u.EpochChanges + factor*other.EpochChanges,
	}
}

// Metrics is one reading of a process.
type Metrics struct {
	Usage                          // Since the process started.
	StartTime                      float64
	MemoryBytes, RegistrySizeBytes int64
}

// ReadMetrics reads the /metrics endpoint of a node or a coordinator.
func ReadMetrics(ctx context.Context, endpoint *client.Client) (Metrics, error) {
	response, err := endpoint.Send(ctx, http.MethodGet, "/metrics", nil, nil)
	if err != nil {
		return Metrics{}, fmt.Errorf("read the metrics of %s: %w", endpoint.Address(), err)
	}
	defer func() { _ = response.Body.Close() }()
	var metrics Metrics
	scanner := bufio.NewScanner(response.Body)
	for scanner.Scan() {
		metrics.addLine(scanner.Text())
	}
	return metrics, scanner.Err()
}

func (m *Metrics) addLine(line string) {
	separator := strings.LastIndexByte(line, ' ')
	if separator < 0 || line[0] == '#' {
		return
	}
	value, err := strconv.ParseFloat(line[separator+1:], 64)
	if err != nil {
		return
	}
	name, labels, _ := strings.Cut(line[:separator], "{")
	if strings.Contains(labels, `="append"`) {
		if name == transactionsMetric {
			m.RegistryAppends += value
		}
		return
	}
	switch name {
	case "process_cpu_seconds_total":
		m.CPUSeconds = value
	case "process_start_time_seconds":
		m.StartTime = value
	case "process_resident_memory_bytes":
		m.MemoryBytes = int64(value)
	case transactionsMetric:
		m.RegistryTransactions += value
	case "lodestone_registry_written_bytes_total":
		m.RegistryBytes += value
	case "lodestone_epoch_changes_total":
		m.EpochChanges += value
	case "etcd_server_leader_changes_seen_total":
		m.LeaderChanges = value
	case "etcd_mvcc_db_total_size_in_bytes":
		m.RegistrySizeBytes = int64(value)
	}
}

// meter accumulates the usage of one process across its restarts.
type meter struct {
	endpoint *client.Client
	node     *Node // Nil for a coordinator.
	reporter *reporter

	mutex           sync.Mutex
	last            Metrics
	total           Usage
	peakMemoryBytes int64
}

// sample reads the process and adds the change to the time series. A process that is down adds nothing.
func (m *meter) sample(ctx context.Context) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, sampleInterval)
	defer cancel()
	current, err := ReadMetrics(ctx, m.endpoint)
	if err != nil {
		if m.node != nil {
			m.node.recordHealthCheck(err)
		}
		return
	}
	var change Usage
	switch m.last.StartTime {
	case 0:
	case current.StartTime:
		change = current.addScaled(m.last.Usage, -1)
	default:
		change = current.Usage
	}
	m.last, m.total = current, m.total.addScaled(change, 1)
	m.peakMemoryBytes = max(m.peakMemoryBytes, current.MemoryBytes)
	m.reporter.updateSample(time.Now(), func(sample *Sample) {
		update := Sample{CPUSeconds: change.CPUSeconds, RegistrySizeBytes: current.RegistrySizeBytes, RegistryAppends: int64(change.RegistryAppends)}
		if m.node != nil {
			update.NodeMemoryBytes, update.LeaderChanges = current.MemoryBytes, int64(change.EpochChanges)
		} else {
			update.CoordinatorCPUSeconds = change.CPUSeconds
		}
		sample.add(update)
	})
}

// sampleGenerator records the share of its cores that this process uses in each second, until stop is closed.
func (r *reporter) sampleGenerator(ctx context.Context, stop <-chan struct{}) error {
	lastTime, lastCPUTime := time.Now(), cores.GetProcessCPUTime()
	start := lastTime.Truncate(sampleInterval).Add(2 * sampleInterval)
	return runOpenLoop(ctx, start, sampleInterval, 1, stop, func(_ context.Context, _ int, scheduledTime time.Time) error {
		now, cpuTime := time.Now(), cores.GetProcessCPUTime()
		utilization := divide((cpuTime - lastCPUTime).Seconds(), now.Sub(lastTime).Seconds()*float64(runtime.GOMAXPROCS(0)))
		r.updateSample(scheduledTime.Add(-sampleInterval), func(sample *Sample) { sample.GeneratorUtilization = utilization })
		lastTime, lastCPUTime = now, cpuTime
		return nil
	})
}

type meters []*meter

// run samples each process late in every second, until stop is closed.
func (all meters) run(ctx context.Context, stop <-chan struct{}) {
	var samplers sync.WaitGroup
	for _, meter := range all {
		samplers.Go(func() {
			for {
				meter.sample(ctx)
				select {
				case <-time.After(time.Until(time.Now().Add(sampleInterval / 5).Truncate(sampleInterval).Add(sampleInterval * 9 / 10))):
				case <-stop:
					return
				case <-ctx.Done():
					return
				}
			}
		})
	}
	samplers.Wait()
}

// measure samples the processes now, and returns their total usage and the largest peak memory.
func (all meters) measure(ctx context.Context) (usage Usage, peakMemoryBytes int64) {
	var samplers sync.WaitGroup
	for _, meter := range all {
		samplers.Go(func() { meter.sample(ctx) })
	}
	samplers.Wait()
	for _, meter := range all {
		meter.mutex.Lock()
		usage, peakMemoryBytes = usage.addScaled(meter.total, 1), max(peakMemoryBytes, meter.peakMemoryBytes)
		meter.mutex.Unlock()
	}
	return usage, peakMemoryBytes
}
