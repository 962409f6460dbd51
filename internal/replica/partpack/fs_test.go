package partpack

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/google/go-cmp/cmp"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const loggedIndex = 7

// fixture is an FS over base, and the three parts of one ticket.
type fixture struct {
	*FS
	t      *testing.T
	staged []inventory.StagedFile
}

func openFixture(t *testing.T, base vfs.FS) *fixture {
	t.Helper()
	for _, directory := range []string{"/parts", "/tmp", "/other"} {
		require.NoError(t, durable.CreateDirectory(base, directory))
	}
	var temporaryCount atomic.Int64
	f := &fixture{t: t, FS: New(base, Config{
		Directory: "/parts", Cache: part.NewCache(base, part.CacheOptions{}),
		SyncDirectory:       func() error { return durable.SyncDirectory(base, "/parts") },
		CreateTemporaryPath: func() string { return fmt.Sprint("/tmp/", temporaryCount.Add(1)) },
		ScheduleCompaction:  func() {}, ReportLostParts: func() {}, CheckFreeSpace: func(uint64, int) error { return nil },
		DetachPack: func(path string, _ error) error { return base.Rename(path, "/other/"+base.PathBase(path)) },
	})}
	for _, partition := range []string{"a", "b", "c"} {
		f.staged = append(f.staged, inventory.StagedFile{Ticket: manifest.Ticket{Epoch: 0x1f, Sequence: 17}, Partition: partition, RowCount: 2, AttemptIDSum: 0xabc})
	}
	return f
}

func (f *fixture) getContent(index int) string {
	return strings.Repeat("rows of "+f.staged[index].Partition, 1+index)
}

func (f *fixture) getName(index int) string { return f.staged[index].GetFile(loggedIndex).FileName() }

func (f *fixture) stage() error {
	var entries []Entry
	for index, staged := range f.staged {
		entries = append(entries, Entry{Staged: staged, SizeBytes: int64(len(f.getContent(index)))})
	}
	writer, err := f.CreatePack(f.staged[0].Ticket, entries, func(path string) (vfs.File, error) { return f.Create(path, vfs.WriteCategoryUnspecified) })
	if err != nil {
		return err
	}
	_, err = io.WriteString(writer, f.getContent(0)+f.getContent(1)+f.getContent(2))
	return errors.Join(writer.Finish(err), f.config.SyncDirectory())
}

func (f *fixture) activate(isTicketLogged bool, indexes ...int) (err error) {
	for _, index := range indexes {
		activation := inventory.Activation{Staged: f.staged[index], File: f.staged[index].GetFile(loggedIndex), IsTicketLogged: isTicketLogged}
		err = errors.Join(err, f.Activate(activation, nil))
	}
	return err
}

func createActivePack(t *testing.T, base vfs.FS) *fixture {
	t.Helper()
	f := openFixture(t, base)
	require.NoError(t, errors.Join(f.stage(), f.activate(true, 0, 1, 2), f.config.SyncDirectory()))
	return f
}

func readFile(filesystem vfs.FS, path string) (string, error) {
	file, err := filesystem.Open(path)
	if err != nil {
		return "", err
	}
	data, err := io.ReadAll(file)
	return string(data), errors.Join(err, file.Close())
}

func readDirectory(t *testing.T, filesystem vfs.FS, directory string) map[string]string {
	t.Helper()
	names, err := filesystem.List(directory)
	require.NoError(t, err)
	files := map[string]string{}
	for _, name := range names {
		files[name], err = readFile(filesystem, directory+"/"+name)
		require.NoError(t, err)
	}
	return files
}

// requireParts checks the names and the content of the directory.
func (f *fixture) requireParts(activeIndexes, stagedIndexes []int) {
	f.t.Helper()
	expected := map[string]string{}
	for _, index := range activeIndexes {
		expected[f.getName(index)] = f.getContent(index)
	}
	for _, index := range stagedIndexes {
		expected[f.staged[index].FileName()] = f.getContent(index)
	}
	if difference := cmp.Diff(expected, readDirectory(f.t, f, "/parts")); difference != "" {
		f.t.Fatalf("files (-expected +actual):\n%s", difference)
	}
}

func (f *fixture) requireStoredNames(expectedNames ...string) {
	f.t.Helper()
	if names := slices.Sorted(maps.Keys(readDirectory(f.t, f.Unwrap(), "/parts"))); !slices.Equal(names, expectedNames) {
		f.t.Fatalf("stored files %q, expected %q", names, expectedNames)
	}
}

func TestFormatIsStable(t *testing.T) {
	f := createActivePack(t, vfs.NewMem())
	f.requireStoredNames("1f_17.7.pack")
	manifesttest.CheckGolden(t, "pack.txt", fmt.Sprintf("%q\n", readDirectory(t, f.Unwrap(), "/parts")["1f_17.7.pack"]))
}

func TestLifeOfAPack(t *testing.T) {
	base := vfs.NewMem()
	f := openFixture(t, base)
	require.NoError(t, errors.Join(f.stage(), f.stage())) // A transfer can be repeated.
	f.requireStoredNames("1f_17.staged-pack")
	openFixture(t, base).requireParts(nil, []int{0, 1, 2})

	require.NoError(t, f.activate(true, 1))
	f.requireParts([]int{1}, []int{0, 2})
	openFixture(t, base).requireParts([]int{0, 1, 2}, nil)

	require.NoError(t, errors.Join(f.activate(true, 0, 2), f.Remove(f.GetPath(f.getName(1)))))
	f.requireParts([]int{0, 2}, nil)
	firstRemaining, err := f.Compact(t.Context(), time.Now().Add(-time.Hour))
	if require.NoError(t, err); firstRemaining.IsZero() {
		t.Fatal("Compact has not reported the removed part")
	}
	openFixture(t, base).requireParts([]int{0, 1, 2}, nil)

	firstRemaining, err = f.Compact(t.Context(), time.Now())
	if require.NoError(t, err); !firstRemaining.IsZero() || strings.Contains(readDirectory(t, base, "/parts")["1f_17.7.pack"], "rows of b") {
		t.Fatal("the bytes of the removed part remain after Compact")
	}
	f.requireParts([]int{0, 2}, nil)
	openFixture(t, base).requireParts([]int{0, 2}, nil)

	require.NoError(t, errors.Join(f.Remove(f.GetPath(f.getName(0))), f.Remove(f.GetPath(f.getName(2)))))
	f.requireStoredNames()
}

func TestPartOfUnloggedTicketIsActivatedAlone(t *testing.T) {
	f := openFixture(t, vfs.NewMem())
	require.NoError(t, errors.Join(f.stage(), f.activate(false, 1)))
	openFixture(t, f.Unwrap()).requireParts([]int{1}, []int{0, 2})
}

func TestOrdinaryFileReplacesPackedPart(t *testing.T) {
	f := createActivePack(t, vfs.NewMem())
	require.NoError(t, errors.Join(durable.WriteFile(f, "/tmp/fetched", []byte("fetched")), f.Rename("/tmp/fetched", f.GetPath(f.getName(0)))))
	for _, opened := range []*fixture{f, openFixture(t, f.Unwrap())} {
		if files := readDirectory(t, opened, "/parts"); len(files) != 3 || files[f.getName(0)] != "fetched" {
			t.Fatalf("files %q, expected the fetched part and two others", files)
		}
	}
}

func TestListNoticesDeletedAndReturnedPack(t *testing.T) {
	base := vfs.NewMem()
	f := createActivePack(t, base)
	require.NoError(t, base.Rename("/parts/1f_17.7.pack", "/other/pack"))
	f.requireParts(nil, nil)
	require.NoError(t, base.Rename("/other/pack", "/parts/1f_17.7.pack"))
	f.requireParts([]int{0, 1, 2}, nil)
}

func TestDamagedPackIsListedAsItself(t *testing.T) {
	content := []byte(readDirectory(t, createActivePack(t, vfs.NewMem()).Unwrap(), "/parts")["1f_17.7.pack"])
	for offset := range bytes.Index(content, []byte("rows of a")) {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			f := openFixture(t, vfs.NewMem())
			require.NoError(t, durable.WriteFile(f.Unwrap(), "/parts/1f_17.7.pack", damaged))
			if names, err := f.List("/parts"); err != nil || !slices.Equal(names, []string{"1f_17.7.pack"}) {
				t.Fatalf("damage at offset %d: names %q and error %v, expected the pack", offset, names, err)
			}
		}
	}
}

func TestUnfinishedPackIsListedAsItself(t *testing.T) {
	f := openFixture(t, vfs.NewMem())
	require.NoError(t, f.stage())
	content := readDirectory(t, f.Unwrap(), "/parts")["1f_17.staged-pack"]
	require.NoError(t, durable.WriteFile(f.Unwrap(), "/parts/1f_17.staged-pack", []byte(content[:len(content)-1])))
	if names, err := openFixture(t, f.Unwrap()).List("/parts"); err != nil || !slices.Equal(names, []string{"1f_17.staged-pack"}) {
		t.Fatalf("names %q and error %v, expected the pack", names, err)
	}
}

func TestUnknownVersionStopsTheReader(t *testing.T) {
	if _, err := decodeEntries([]byte{formatVersion + 1}, 0); !errors.Is(err, part.ErrUnsupportedVersion) || errors.Is(err, part.ErrCorrupt) {
		t.Fatalf("error %v, expected ErrUnsupportedVersion", err)
	}
}

func FuzzDecodeEntries(f *testing.F) {
	contents := encodeContents([]Entry{{Staged: inventory.StagedFile{Partition: "a"}, SizeBytes: 9}})
	f.Add(contents[prefixBytes : len(contents)-checksumBytes])
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := decodeEntries(data, 0)
		if err == nil && slices.ContainsFunc(entries, func(entry Entry) bool {
			return entry.SizeBytes > MaxPartBytes || strings.Contains(entry.Staged.FileName(), "/")
		}) {
			t.Fatalf("%q decodes as %v", data, entries)
		}
	})
}

// Part 1 is removed first. Parts 0 and 2 must survive an error of any operation of the change, and a crash before it.
func TestLivePartsSurviveFailedChanges(t *testing.T) {
	for name, change := range map[string]func(*fixture) error{
		"compact": func(f *fixture) error { _, err := f.Compact(t.Context(), time.Now()); return err },
		"link":    func(f *fixture) error { return f.Link(f.GetPath(f.getName(0)), "/other/linked") },
	} {
		for failedCall, hasFailed := int64(1), true; hasFailed; failedCall++ {
			memory := vfs.NewCrashableMem()
			var remainingCalls atomic.Int64
			var images []vfs.FS
			f := createActivePack(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
				if remainingCalls.Add(-1) != 0 {
					return nil
				}
				torn := vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(failedCall), 0))}
				images = []vfs.FS{memory.CrashClone(vfs.CrashCloneCfg{}), memory.CrashClone(torn), memory}
				return syscall.EIO
			})))
			require.NoError(t, f.Remove(f.GetPath(f.getName(1))))
			remainingCalls.Store(failedCall)
			err := change(f)
			if hasFailed = remainingCalls.Swap(-1) <= 0; (err != nil) != hasFailed {
				t.Fatalf("%s with an error in call %d returned %v", name, failedCall, err)
			}
			f.requireParts([]int{0, 2}, nil)
			for _, image := range images {
				if files := readDirectory(t, openFixture(t, image), "/parts"); files[f.getName(0)] != f.getContent(0) || files[f.getName(2)] != f.getContent(2) {
					t.Fatalf("%s, after a crash before call %d: files %q", name, failedCall, files)
				}
			}
			if !hasFailed {
				openFixture(t, memory.CrashClone(vfs.CrashCloneCfg{})).requireParts([]int{0, 2}, nil)
			}
		}
	}
}

func TestPartIsReadableDuringChanges(t *testing.T) {
	for range 200 {
		f := openFixture(t, vfs.NewMem())
		require.NoError(t, errors.Join(f.stage(), f.activate(true, 2)))
		var isDone atomic.Bool
		var readers sync.WaitGroup
		readers.Go(func() {
			for !isDone.Load() {
				content, readError := readFile(f, f.GetPath(f.getName(2)))
				names, listError := f.List("/parts")
				if err := errors.Join(readError, listError); err != nil || content != f.getContent(2) || !slices.Contains(names, f.getName(2)) {
					t.Errorf("content %q, names %q and error %v, expected part 2", content, names, err)
					return
				}
			}
		})
		err := errors.Join(f.activate(true, 0, 1), f.Remove(f.GetPath(f.getName(0))))
		_, compactError := f.Compact(t.Context(), time.Now())
		err = errors.Join(err, compactError, f.Rename(f.GetPath(f.getName(1)), "/other/salvaged"))
		isDone.Store(true)
		readers.Wait()
		require.NoError(t, err)
		f.requireStoredNames(f.getName(2))
	}
}

// The parts of the fixture have equal digests and row counts, so only their partitions tell them apart.
func TestOutdatedHintFindsNoOtherPart(t *testing.T) {
	f, hints := openFixture(t, vfs.NewMem()), make([]Hint, 3)
	require.NoError(t, f.stage())
	for index, staged := range f.staged {
		activation := inventory.Activation{Staged: staged, File: staged.GetFile(loggedIndex), IsTicketLogged: true}
		require.NoError(t, f.Activate(activation, func() *Hint { return &hints[index] }))
	}
	for removedCount := 1; removedCount <= len(hints); removedCount++ {
		_, removeError := f.RemovePackedFile(f.staged[removedCount-1].GetFile(loggedIndex), &hints[removedCount-1])
		_, compactError := f.Compact(t.Context(), time.Now())
		require.NoError(t, errors.Join(removeError, compactError))
		for index, staged := range f.staged {
			data, isPacked, err := f.ReadPacked(staged.GetFile(loggedIndex), &hints[index])
			if err != nil || isPacked != (index >= removedCount) || isPacked && string(data) != f.getContent(index) {
				t.Fatalf("part %d after %d removals: content %q, packed %t, error %v", index, removedCount, data, isPacked, err)
			}
		}
	}
}

func TestPackWithNameOfOtherTicketIsListedAsItself(t *testing.T) {
	base := createActivePack(t, vfs.NewMem()).Unwrap()
	require.NoError(t, base.Rename("/parts/1f_17.7.pack", "/parts/1f_18.7.pack"))
	if names, err := openFixture(t, base).List("/parts"); err != nil || !slices.Equal(names, []string{"1f_18.7.pack"}) {
		t.Fatalf("names %q and error %v, expected the pack", names, err)
	}
}
