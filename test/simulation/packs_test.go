package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// packCompactionDelay is how long the bytes of a removed part stay in its pack.
const packCompactionDelay = 30 * time.Second

// pack models how package partpack differs from ordinary files after a restart: its removed parts return, and if one part was
// activated, all are. Any other change of a part turns the pack into ordinary files.
type pack struct {
	index   uint64 // Of the activation, or 0.
	members []*packMember
}

type packMember struct {
	staged    inventory.StagedFile
	records   []insertRecord
	name      string // Empty after its removal.
	removedAt time.Duration
}

// packTicket makes one pack of the staged files of ticket.
func (d *disk) packTicket(ticket manifest.Ticket) {
	p := &pack{}
	for _, file := range listFiles(d.files) {
		if staged, isStaged := inventory.ParseStagedFileName(file.name); isStaged && staged.Ticket == ticket {
			p.members = append(p.members, &packMember{staged: staged, records: file.records, name: file.name})
		}
	}
	d.packs = append(d.packs, p)
}

func (d *disk) findPacked(name string) (*pack, *packMember) {
	for _, p := range d.packs {
		if index := slices.IndexFunc(p.members, func(m *packMember) bool { return m.name == name }); index >= 0 {
			return p, p.members[index]
		}
	}
	return nil, nil
}

// unpack turns the pack of name, if it has one, into ordinary files.
func (d *disk) unpack(name string) {
	if p, _ := d.findPacked(name); p != nil && name != "" {
		d.packs = slices.DeleteFunc(d.packs, func(other *pack) bool { return other == p })
	}
}

func (d *disk) activate(activation inventory.Activation) {
	source, target := activation.Staged.FileName(), activation.File.FileName()
	p, m := d.findPacked(source)
	if p != nil && activation.IsTicketLogged && (p.index == 0 || p.index == activation.File.Max) && d.files[target] == nil {
		p.index, m.name = activation.File.Max, ""
		defer func() { m.name = target }()
	}
	d.rename(source, target)
}

func (d *disk) remove(name string, now time.Duration) {
	if _, m := d.findPacked(name); m != nil {
		m.name, m.removedAt = "", now
	}
	d.rename(name, "")
}

// reloadPacks shows the packs as a new process finds them, and returns them. It counts the differences in coverage.
func (d *disk) reloadPacks(now time.Duration, coverage map[string]int) []*pack {
	packs := slices.DeleteFunc(d.packs, func(p *pack) bool {
		return !slices.ContainsFunc(p.members, func(m *packMember) bool { return m.name != "" })
	})
	d.packs = nil
	for _, p := range packs {
		p.members = slices.DeleteFunc(p.members, func(m *packMember) bool { return m.name == "" && now-m.removedAt > packCompactionDelay })
		for _, m := range p.members {
			name := m.staged.FileName()
			if p.index != 0 {
				name = m.staged.GetFile(p.index).FileName()
			}
			if m.name == name || m.name == "" && d.files[name] != nil {
				continue
			}
			if m.name == "" {
				coverage["removed part returns"]++
			} else {
				d.rename(m.name, "")
			}
			d.createFile(name, m.records)
			m.name = name
		}
	}
	if len(packs) > 0 {
		d.syncDirectory() // The renames of a pack's parts are one.
	}
	return packs
}
