package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ClickHouse/ch-go/proto"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
)

const (
	// A system has settled when it has run no merge for settleDuration.
	settleDuration     = 2 * time.Second
	settlePollInterval = 200 * time.Millisecond
	// Lodestone must settle at no more than maxPartCountRatio times the parts of ClickHouse.
	maxPartCountRatio = 2
)

// ingestResult holds the measurements of one case.
type ingestResult struct {
	clickHouseInsertCPU, clickHouseMergeCPU time.Duration
	lodestoneCPU, coordinatorCPU            time.Duration // lodestoneCPU includes coordinatorCPU.
	insertDuration                          time.Duration // Until Lodestone acknowledged the last insert.
	lodestone, clickHouse                   storage
	settledPartCount                        int64 // Of Lodestone, before any OPTIMIZE.
}

func (r *ingestResult) computeSpeedup() float64 {
	return (r.clickHouseInsertCPU + 3*r.clickHouseMergeCPU).Seconds() / r.lodestoneCPU.Seconds()
}

func (r *ingestResult) print(table resultTable, c ingestCase) {
	rowCount := float64(c.batchRows * c.batchCount)
	perMillionRows := func(cpuTime time.Duration) float64 { return cpuTime.Seconds() / rowCount * 1e6 }
	partCount := fmt.Sprint(r.settledPartCount)
	if r.lodestone.partCount < r.settledPartCount {
		partCount += "*"
	}
	table.printRow("%s|%.2f|%.2f|%.2f|%.2f|%.2f|%.0f|%s|%d|%.1f|%.1f|%.2f", c.getName(), r.computeSpeedup(),
		perMillionRows(r.lodestoneCPU), perMillionRows(r.coordinatorCPU), perMillionRows(r.clickHouseInsertCPU),
		perMillionRows(r.clickHouseMergeCPU), rowCount/r.insertDuration.Seconds(), partCount, r.clickHouse.partCount,
		r.lodestone.getBytesPerRow(), r.clickHouse.getBytesPerRow(), r.lodestone.getBytesPerRow()/r.clickHouse.getBytesPerRow())
}

// measureClickHouse inserts from files in the page cache, one at a time. ClickHouse is charged for its merge
// threads until it settles, and for its other threads only until the last insert.
func (r *ingestResult) measureClickHouse(ctx context.Context, s *systems, directory string, c ingestCase, bodies [][]byte) error {
	directory, err := os.MkdirTemp(directory, "input-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	statements := make([]string, len(bodies))
	for index, body := range bodies {
		path := filepath.Join(directory, fmt.Sprint(index))
		if err := os.WriteFile(path, body, 0o600); err != nil {
			return err
		}
		quotedPath := strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(path)
		statements[index] = fmt.Sprintf("INSERT INTO ads.%s FROM INFILE '%s' FORMAT %s", c.getTableName(index), quotedPath, c.getBodyFormat())
	}
	startMergeCPU, startOtherCPU, err := s.readClickHouseCPU()
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if _, err := s.clickHouse.Query(statement); err != nil {
			return err
		}
	}
	_, otherCPU, err := s.readClickHouseCPU()
	if err != nil {
		return err
	}
	err = waitUntilSettled(ctx, func() (string, bool, error) {
		text, err := s.clickHouse.Query("SELECT (SELECT count() FROM system.merges), count() FROM system.parts WHERE active")
		return text, !strings.HasPrefix(text, "0\t"), err
	}, func() error { return nil })
	mergeCPU, _, readError := s.readClickHouseCPU()
	r.clickHouseInsertCPU, r.clickHouseMergeCPU = otherCPU-startOtherCPU, mergeCPU-startMergeCPU
	return errors.Join(err, readError)
}

// measureLodestone charges Lodestone for all its processes until its last merge ends.
func (r *ingestResult) measureLodestone(ctx context.Context, s *systems, connectionCount int, c ingestCase, bodies [][]byte) error {
	pools := s.newNativePools(connectionCount)
	defer pools.close()
	var inputs []proto.Input
	for index := 0; index < len(bodies) && c.format == nativeProtocol; index++ {
		input, err := splitColumns(bodies[index])
		if inputs = append(inputs, input); err != nil {
			return err
		}
	}
	err := r.chargeLodestone(ctx, s, func() error {
		start := time.Now()
		defer func() { r.insertDuration = time.Since(start) }()
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(connectionCount)
		for index, body := range bodies {
			group.Go(func() error {
				if c.format == nativeProtocol {
					return pools.insert(ctx, index, "ads."+c.getTableName(index), inputs[index])
				}
				_, err := s.execute(ctx, index, client.Request{
					Query: fmt.Sprintf("INSERT INTO ads.%s FORMAT %s", c.getTableName(index), c.format), Data: body, Token: fmt.Sprint(index),
				})
				return err
			})
		}
		return group.Wait()
	})
	r.settledPartCount = r.lodestone.partCount
	if err != nil || r.lodestone.partCount <= maxPartCountRatio*r.clickHouse.partCount {
		return err
	}
	return r.chargeLodestone(ctx, s, func() error {
		for index := range c.tableCount {
			if _, err := s.queryLodestone(ctx, "OPTIMIZE TABLE ads."+c.getTableName(index)+" FINAL"); err != nil {
				return err
			}
		}
		return nil
	})
}

// chargeLodestone adds the CPU time of work and of the merges that follow, and then measures the storage.
func (r *ingestResult) chargeLodestone(ctx context.Context, s *systems, work func() error) error {
	startNodeCPU, startCoordinatorCPU, err := s.readLodestoneCPU()
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	end, err := s.waitForLodestoneMerges(ctx)
	if err != nil {
		return err
	}
	r.coordinatorCPU += end.coordinators - startCoordinatorCPU
	r.lodestoneCPU += end.nodes - startNodeCPU + end.coordinators - startCoordinatorCPU
	r.lodestone, r.clickHouse, err = s.measureStorage(ctx)
	return err
}

type lodestoneCPU struct{ nodes, coordinators time.Duration }

// waitForLodestoneMerges returns the CPU times at the first poll that saw the final parts on every replica.
func (s *systems) waitForLodestoneMerges(ctx context.Context) (end lodestoneCPU, err error) {
	err = waitUntilSettled(ctx, func() (string, bool, error) {
		queueSizes, err := s.runOnReplicas(ctx, "SELECT sum(queue_size) FROM system.replicas")
		if err != nil {
			return "", false, err
		}
		parts, err := s.runOnReplicas(ctx, "SELECT count(), sum(rows) FROM system.parts WHERE active")
		isBusy := len(slices.Compact(slices.Clone(parts))) > 1 || slices.ContainsFunc(queueSizes, func(size string) bool { return size != "0" })
		return strings.Join(parts, " "), isBusy, err
	}, func() (err error) {
		end.nodes, end.coordinators, err = s.readLodestoneCPU()
		return err
	})
	return end, err
}

// waitUntilSettled polls until the state has been idle and unchanged for settleDuration. It calls onChange
// after the first poll, and after each that finds the system busy, newly idle or changed.
func waitUntilSettled(ctx context.Context, poll func() (state string, isBusy bool, err error), onChange func() error) error {
	var lastState string
	wasBusy := true
	for lastChangeTime := time.Now(); time.Since(lastChangeTime) < settleDuration; time.Sleep(settlePollInterval) {
		state, isBusy, err := poll()
		if err == nil && (isBusy || wasBusy || state != lastState) {
			lastChangeTime, err = time.Now(), onChange()
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		lastState, wasBusy = state, isBusy
	}
	return nil
}
