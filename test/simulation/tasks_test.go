package simulation

import (
	"errors"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// startTasks starts the slow work that actions and the state of the machine call for.
func (n *node) startTasks(p *process, actions replication.Actions) {
	if actions.SyncFiles {
		n.disk.syncDirectory() // A sync need not cover the renames after its start.
		n.postStep(journalSyncStep, p, n.getLatency()+n.syncDelay, p.machine.HandleFilesSynced)
	}
	if actions.CheckFiles {
		n.enqueueEvent(p, n.getLatency(), func() {
			n.checkFiles()
			p.machine.HandleFilesChecked()
		})
	}
	if request := actions.FetchSnapshot; request != nil {
		n.postStep(snapshotStep, p, n.getLatency(), func() { n.fetchSnapshot(p, *request) })
	}
	if request := actions.IndexFiles; request != nil {
		n.startIndexing(p, request)
	}
	if epoch := actions.ConfirmTable; epoch != 0 {
		n.confirmTable(func(table *manifest.Table, err error) { p.machine.HandleTableConfirmed(epoch, table, err) })
	}
	for fetch := p.machine.StartFetch(); fetch != nil; fetch = p.machine.StartFetch() {
		n.postStep(fetchStep, p, n.getLatency(), func() { n.fetchFiles(p, fetch) })
	}
	if !p.isMerging && p.machine.Inventory().HasMerges() {
		p.isMerging = true
		n.postStep(mergeStep, p, n.getLatency(), func() { n.mergeFiles(p) })
	}
	if p.machine.CanSalvage() && !p.isSalvaging {
		n.startSalvage()
	}
	n.startDelivery(p)
}

func (n *node) checkFiles() {
	for _, lost := range n.unnoticedLosses {
		if file, _ := inventory.ParseFileName(lost.name); n.disk.files[lost.name] == nil {
			n.machine.RemoveFile(file)
		}
	}
	n.oracle.observeLossNoticed(n)
}

// readFile returns nil, and reports the loss, if file is not on the disk.
func (n *node) readFile(file inventory.File) []insertRecord {
	name, p := file.FileName(), n.process
	records := n.disk.files[name]
	if records == nil {
		n.enqueueEvent(p, 0, func() {
			if n.disk.files[name] == nil {
				p.machine.RemoveFile(file)
				n.oracle.observeLossNoticed(n)
			}
		})
	}
	return records
}

// readFiles returns false if one of files is lost.
func (n *node) readFiles(files []inventory.File) (contents [][]insertRecord, isWhole bool) {
	for _, file := range files {
		records := n.readFile(file)
		if records == nil {
			return nil, false
		}
		contents = append(contents, records)
	}
	return contents, true
}

func (n *node) addFile(p *process, file inventory.File, records []insertRecord) {
	if part := describePart(records); part.RowCount != file.RowCount || part.AttemptIDSum != file.AttemptIDSum {
		n.fail("the content of %s does not match its name", file.FileName())
	}
	name := file.FileName()
	n.log("%s adds %s", names[n.replica], name)
	n.oracle.contents[file.AttemptIDSum] = records
	n.disk.createFile(name, records)
	p.machine.AddFile(file)
}

func (n *node) fetchFiles(p *process, fetch *inventory.Fetch) {
	source, isEmpty := n.nodes[fetch.From], true
	for _, requested := range fetch.RequestedRanges {
		if !n.isReachable(source) {
			break
		}
		for _, file := range source.machine.Inventory().SelectFiles(source.machine.Manifest(), requested) {
			if records := source.readFile(file); records != nil && source.canSendFile(file, records) {
				n.recordCoverage("fetch")
				isEmpty = false
				n.enqueueEvent(p, n.getLatency(), func() { n.addFile(p, file, records) })
			}
		}
	}
	if isEmpty && n.isReachable(source) {
		for _, requested := range fetch.RequestedRanges {
			n.extractMissing(requested, func(file inventory.File, records []insertRecord) {
				n.enqueueEvent(p, n.getLatency(), func() { n.addFile(p, file, records) })
			})
		}
	}
	n.enqueueEvent(p, 5*time.Millisecond+n.getLatency(), func() { p.machine.FinishFetch(fetch) })
}

// extractMissing takes the rows of requested from the files that match no expected part.
func (n *node) extractMissing(requested inventory.RequestedRange, publish func(inventory.File, []insertRecord)) {
	sources := slices.Concat(n.disk.quarantined, n.disk.listSalvagedFiles())
	for _, orphan := range n.machine.Inventory().ListOrphans(requested.Range.Partition) {
		sources = append(sources, namedFile{orphan.FileName(), n.disk.files[orphan.FileName()]})
	}
	for _, source := range sources {
		file, isPart := inventory.ParseFileName(source.name)
		extraction, isPossible := inventory.NewExtraction(file, requested)
		if !isPart || !isPossible || source.records == nil {
			continue
		}
		records, err := n.readRows(source.name, source.records)
		if err != nil {
			continue
		}
		records = slices.DeleteFunc(slices.Clone(records), func(r insertRecord) bool {
			return !extraction.AddInsert(n.machine.Manifest(), n.disk.journal.blocks[r.block.ID], r.block.BlockIdentity, r.rowCount, r.attemptID)
		})
		if target, isUseful := extraction.GetTarget(); isUseful {
			n.log("%s extracts %s from %s", names[n.replica], target.FileName(), source.name)
			n.recordCoverage("extraction")
			publish(target, records)
		}
	}
}

func (n *node) mergeFiles(p *process) {
	var sources [][]insertRecord
	var job inventory.Merge
	if merges := p.machine.Inventory().ListMerges(); len(merges) > 0 {
		job = pick(n.random, merges...)
		sources, _ = n.readFiles(job.Sources)
		for index := 0; index < len(sources); index++ {
			if sources[index] = n.readServedRows(job.Sources[index], sources[index]); sources[index] == nil {
				sources = nil
			}
		}
	}
	p.finishMerge = sync.OnceFunc(func() {
		p.isMerging = false
		// A merge holds its sources open, so only their destruction makes it fail.
		if sources != nil && n.diskFaultAt < p.mergeStartedAt {
			n.recordCoverage("merge")
			n.addFile(p, job.Target, slices.Concat(sources...))
		}
	})
	p.mergeStartedAt = n.now
	n.enqueueEvent(p, n.getLatency()*20+n.randomDuration(n.mergeDelay), p.finishMerge)
}

func (n *node) fetchSnapshot(p *process, request replication.SnapshotRequest) {
	var snapshot *replication.Snapshot
	source := n.nodes[request.From]
	if n.isReachable(source) && !source.failsSnapshots {
		snapshot = source.machine.GetSnapshot(request.Epoch)
	}
	if snapshot != nil {
		snapshot.Manifest = snapshot.Manifest.Clone()
		var writes []manifest.BlockWrite
		sharedIndex := snapshot.Manifest.GetSharedIndex(request.Known)
		for _, records := range source.disk.journal.blocks {
			for _, record := range records {
				if record.Position.Index > sharedIndex {
					writes = append(writes, record)
				}
			}
		}
		n.disk.addBlockWrites(writes)
	}
	n.postStep(snapshotEndStep, p, n.getLatency(), func() { p.machine.HandleSnapshot(request, snapshot) })
}

var errFileLost = errors.New("a part file is lost")

func (n *node) startIndexing(p *process, request *replication.IndexRequest) {
	contents, isWhole := n.readFiles(request.Files)
	n.postStep(indexingStep, p, n.getLatency(), func() {
		if !isWhole {
			p.machine.HandleFilesIndexed(request, nil, errFileLost)
			return
		}
		inspection := n.indexFiles(request, contents)
		n.postStep(indexingEndStep, p, n.getLatency(), func() { p.machine.HandleFilesIndexed(request, inspection, nil) })
	})
}

func (n *node) indexFiles(request *replication.IndexRequest, contents [][]insertRecord) *inventory.Inspection {
	n.log("%s indexes %d files", names[n.replica], len(contents))
	inspection := &inventory.Inspection{Files: request.Files, Repeated: map[manifest.Range]bool{}}
	var writes []manifest.BlockWrite
	for index, records := range contents {
		n.recordCoverage("indexed file")
		for _, record := range records {
			writes = append(writes, request.GetBlockWrite(request.Files[index], record.block))
			record.observeIndexing(request.Clock)
			inspection.AddBatch(index, record.block.BlockIdentity, record.tableVersion)
		}
		inspection.Versions = append(inspection.Versions, namedFile{records: records}.readInserts().GetVersion())
	}
	if n.disk.addBlockWrites(writes); !request.NeedsRepeated {
		return inspection
	}
	for _, records := range n.disk.journal.blocks {
		inspection.AddRecords(n.machine.Manifest(), records)
		for _, repeated := range identity.ListRepeatedParts(n.machine.Manifest(), records) {
			inspection.Repeated[repeated] = true
		}
	}
	return inspection
}

// listAttachedFiles returns the files of a snapshot at index.
func (n *node) listAttachedFiles(index uint64) (files []inventory.File) {
	for _, partition := range n.machine.Manifest().ListPartitions() {
		served, _ := n.machine.Inventory().GetServed(partition.ID)
		for _, file := range served {
			if file.Min > partition.DetachedThrough && file.Max <= index {
				files = append(files, file)
			}
		}
	}
	return files
}

// planTTLDrop returns the request with which a leader drops the files whose rows have all expired, or nil.
func (n *node) planTTLDrop() *replication.Request {
	now, isLeader := n.machine.GetAgreedTime()
	index, err := n.machine.GetReadableIndex()
	drop := &replication.Drop{Version: n.machine.Manifest().Version}
	if !isLeader || err != nil || !n.catalog.committed.hasTTL(drop.Version) || n.machine.Manifest().MergesStopped {
		return nil
	}
	for _, file := range n.listAttachedFiles(index) {
		records := n.readFile(file)
		if records != nil && !slices.ContainsFunc(records, func(r insertRecord) bool { return now.Sub(startTime) < r.insert.expiresAt }) {
			drop.Parts = append(drop.Parts, file.GetRange())
		}
	}
	if drop.Parts == nil {
		return nil
	}
	return &replication.Request{Drop: drop}
}

func (n *node) expireParts() {
	request := n.planTTLDrop()
	if request == nil {
		return
	}
	n.confirmTable(func(table *manifest.Table, err error) {
		if err == nil && table.Version == request.Drop.Version && !table.IsTTLSuspended {
			n.submit(request, ignoreReply)
		}
	})
}

func (n *node) sweepBlockIndex() {
	write := &journalWrite{}
	for id, records := range n.disk.journal.blocks {
		if n.machine.IsObsolete(records) {
			write.deletedBlocks = append(write.deletedBlocks, id)
		}
	}
	n.disk.writeJournal(write)
}
