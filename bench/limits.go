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

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/highwayhash"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

const (
	pieceBytes = 1 << 20
	pieceCount = 128
	fileBytes  = 4 << 20
)

// operation is a unit of work whose cost printLimits measures.
type operation int

const (
	cycle operation = iota
	copyByte
	hashByte
	keyedHashByte
	passValue
	transferByte
	syncByte
	syncRecord
)

// operationAmounts has a count or a time for each operation.
type operationAmounts map[operation]float64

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

// printLimits prints the cost of the operations that the write path consists of, and returns them in nanoseconds.
func printLimits(directory string) (operationAmounts, error) {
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
		return nil, err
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
	table, times := startTable(50, "Operation", "Cycles"), operationAmounts{cycle: cycleTime}
	for _, measured := range []struct {
		operation operation
		name      string
		unitCount int
		work      func() error
	}{
		{copyByte, "copy a byte from memory", len(memory), repeat(func(index int) error { copy(piece, memory[index*pieceBytes:]); return nil })},
		{hashByte, "hash a cached byte", len(memory), repeat(func(int) error { checksum += xxh3.Hash(piece); return nil })},
		{keyedHashByte, "hash a cached byte with a key", len(memory), repeat(func(int) error { checksum += highwayhash.Sum64(piece, piece[:32]); return nil })},
		{passValue, "gather a cached value", pieceCount * pieceCount * len(rows), repeat(func(int) error {
			for range pieceCount {
				gathered = column.GatherValues(gathered, values, rows)
			}
			return nil
		})},
		{transferByte, "send and receive a byte on loopback", len(memory), func() error { return transferOnLoopback(memory, piece) }},
		{syncByte, "write directly and sync a byte, in files of 4 MiB", len(memory), func() error { return writeFiles(directory, len(memory)/fileBytes) }},
		{syncRecord, "append 1 kB to a file and sync it", pieceCount, func() error { return appendRecords(directory, piece[:1000]) }},
	} {
		unitTime, err := measureCPU(measured.unitCount, measured.work)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", measured.name, err)
		}
		table.printRow("%s|%.2f", measured.name, unitTime/cycleTime)
		times[measured.operation] = unitTime
	}
	return times, nil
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

// writeFiles creates, writes, syncs and removes each file in turn.
func writeFiles(directory string, fileCount int) error {
	path := filepath.Join(directory, "limit")
	cache, err := writecache.New(vfs.Default, writecache.Options{CapacityBytes: fileBytes})
	if err != nil {
		return err
	}
	for range fileCount {
		file, err := cache.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		file, _ = cache.WrapFile(file, path, fileBytes, writecache.ReadLater)
		err = file.(writecache.Filler).Fill(fileBytes, func([]byte) error { return nil })
		if err := errors.Join(err, file.Sync(), file.Close(), cache.Remove(path)); err != nil {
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
