package main

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	pieceBytes = 1 << 20
	pieceCount = 128
)

// checksum keeps the compiler from removing the measured loops.
var checksum uint64

// measureCPU returns the least CPU time of this process for several runs of work, in nanoseconds for each unit.
func measureCPU(unitCount int, work func() error) (float64, error) {
	best := time.Hour
	for range 7 {
		start, startError := readProcessCPU(os.Getpid())
		workError := work()
		end, endError := readProcessCPU(os.Getpid())
		if err := errors.Join(startError, workError, endError); err != nil {
			return 0, err
		}
		best = min(best, end-start)
	}
	return float64(best) / float64(unitCount), nil
}

// printLimits prints the cost of the operations that the write path consists of, and returns the clock rate.
func printLimits(directory string) (cyclesPerNanosecond float64, err error) {
	const stepCount, cyclesPerStep = 1 << 24, 4 // A multiplication takes 3 cycles on x86-64, and an addition 1.
	cycleTime, err := measureCPU(stepCount*cyclesPerStep, func() error {
		value := checksum
		for step := range uint64(stepCount) {
			value = value*value + step
		}
		checksum = value
		return nil
	})
	if err != nil {
		return 0, err
	}
	fmt.Printf("The clock rate is %.2f GHz.\n", 1/cycleTime)
	memory, rows := make([]byte, pieceCount*pieceBytes), make([]uint32, 8192)
	piece, values, gathered := make([]byte, pieceBytes), make([]uint32, len(rows)), []uint32(nil)
	for index := range rows {
		rows[index] = rand.Uint32N(uint32(len(rows)))
	}
	clear(memory) // Untouched pages would all be one page of zeros.
	repeat := func(step func(index int) error) func() error {
		return func() (err error) {
			for index := 0; index < pieceCount && err == nil; index++ {
				err = step(index)
			}
			return err
		}
	}
	table := startTable(44, "Operation", "Cycles")
	for _, operation := range []struct {
		name      string
		unitCount int
		work      func() error
	}{
		{"copy a byte from memory", len(memory), repeat(func(index int) error { copy(piece, memory[index*pieceBytes:]); return nil })},
		{"hash a cached byte", len(memory), repeat(func(int) error { checksum += xxh3.Hash(piece); return nil })},
		{"gather a cached value", pieceCount * pieceCount * len(rows), repeat(func(int) error {
			for range pieceCount {
				gathered = column.GatherValues(gathered, values, rows)
			}
			return nil
		})},
		{"send and receive a byte on loopback", len(memory), func() error { return transferOnLoopback(memory, piece) }},
		{"write a byte to a file", len(memory), func() error { return writeFiles(directory, pieceCount, piece, false) }},
		{"write and sync a byte, in files of 1 MiB", len(memory), func() error { return writeFiles(directory, pieceCount, piece, true) }},
		{"append 1 kB to a file and sync it", pieceCount, func() error { return appendRecords(directory, piece[:1000]) }},
	} {
		unitTime, err := measureCPU(operation.unitCount, operation.work)
		if err != nil {
			return 0, fmt.Errorf("%s: %w", operation.name, err)
		}
		table.printRow("%s|%.2f", operation.name, unitTime/cycleTime)
	}
	return 1 / cycleTime, nil
}

func transferOnLoopback(data, buffer []byte) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		_, err := sender.Write(data)
		return errors.Join(err, sender.Close())
	})
	receiver, err := listener.Accept()
	if err != nil {
		return err
	}
	defer receiver.Close()
	for err == nil {
		_, err = receiver.Read(buffer)
	}
	if errors.Is(err, io.EOF) {
		return group.Wait()
	}
	return err
}

// writeFiles creates and removes each file in turn, so that all reuse the same pages of the page cache.
func writeFiles(directory string, fileCount int, data []byte, shouldSync bool) error {
	for range fileCount {
		file, err := os.Create(filepath.Join(directory, "limit"))
		if err != nil {
			return err
		}
		if _, err = file.Write(data); err == nil && shouldSync {
			err = file.Sync()
		}
		if err := errors.Join(err, file.Close(), os.Remove(file.Name())); err != nil {
			return err
		}
	}
	return nil
}

func appendRecords(directory string, record []byte) error {
	file, err := os.Create(filepath.Join(directory, "limit"))
	if err != nil {
		return err
	}
	for index := 0; index < pieceCount && err == nil; index++ {
		if _, err = file.Write(record); err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}
