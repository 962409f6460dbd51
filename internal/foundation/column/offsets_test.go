package column

import (
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"
)

// reserveAddresses returns sizeBytes of zeros that occupy no memory until they are written.
func reserveAddresses(t *testing.T, sizeBytes int) []byte {
	t.Helper()
	data, err := syscall.Mmap(-1, 0, sizeBytes, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON|syscall.MAP_NORESERVE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = syscall.Munmap(data) })
	return data
}

func TestOffsetsDoNotWrap(t *testing.T) {
	const usedCount = math.MaxUint32 - 2
	data := reserveAddresses(t, usedCount+1024)[:usedCount]
	newFullStrings := func() *Strings { return &Strings{Offsets: []uint32{0, usedCount}, Data: data} }
	newBytesArray := func(values []byte) *Array {
		return &Array{Offsets: []uint32{0, uint32(len(values))}, Elements: NewFixed(values...)}
	}
	for name, appendValue := range map[string]func(value string) []byte{
		"Strings.AppendString": func(value string) []byte {
			vector := newFullStrings()
			vector.AppendString(value)
			return vector.Get(1)
		},
		"Strings.AppendRange": func(value string) []byte {
			vector := newFullStrings()
			vector.AppendRange(NewStrings("skipped", value), 1, 2)
			return vector.Get(1)
		},
		"Strings.AppendRows": func(value string) []byte {
			vector := newFullStrings()
			vector.AppendRows(NewStrings(value), []uint32{0})
			return vector.Get(1)
		},
		"Dictionary.AppendRange": func(value string) []byte {
			vector := &Dictionary{Values: newFullStrings()}
			vector.AppendRange(NewStrings(value), 0, 1)
			return vector.Get(0)
		},
		"Array.AppendRange": func(value string) []byte {
			vector := newBytesArray(data)
			vector.AppendRange(newBytesArray([]byte(value)), 0, 1)
			return data[vector.Offsets[1]:vector.Offsets[2]]
		},
		"Array.FinishValue": func(value string) []byte {
			vector := newBytesArray(data)
			vector.Elements.AppendRange(NewFixed([]byte(value)...), 0, len(value))
			vector.FinishValue()
			return data[vector.Offsets[1]:vector.Offsets[2]]
		},
	} {
		if actual := string(appendValue("ab")); actual != "ab" {
			t.Errorf("%s: the value that ends at the last offset is %q, expected \"ab\"", name, actual)
		}
		checkOverflow(t, name, func() { appendValue("xyz") })
	}
	value, rows := strings.Repeat("x", 1<<20), make([]uint32, 1<<12)
	checkOverflow(t, "Strings.Gather", func() { NewStrings(value).Gather(rows) })
	checkOverflow(t, "ToStrings", func() { ToStrings(&Dictionary{Codes: rows, Values: NewStrings(value)}) })
	checkOverflow(t, "Array.Gather", func() { newBytesArray([]byte(value)).Gather(rows) })
}

func checkOverflow(t *testing.T, name string, run func()) {
	t.Helper()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, ErrOffsetOverflow) {
			t.Errorf("%s: panic value %v, expected ErrOffsetOverflow", name, err)
		}
	}()
	run()
}
