package peer

// Class is a kind of traffic. The calls of one class to one node share a session, and never wait behind those of another class.
type Class int

const (
	// ControlClass carries every Method, such as votes and commits, and streams of progress reports.
	ControlClass Class = iota
	// InsertClass is the default of a StreamMethod. It carries relays, forwards and staging.
	InsertClass
	// QueryClass carries fragments and their data.
	QueryClass
	// TransferClass carries long transfers. Up to transferSessionCount have a session each, so that TCP divides a slow link among them.
	TransferClass
	// LinkClass carries heartbeats and the log. Its one stream has a connection to itself instead of a session: the caller ends the
	// stream to replace a silent connection, and the handler reads the socket without a goroutine switch.
	LinkClass
)

const (
	transferSessionCount = 8
	// sessionSlotCount is the most sessions that take calls to one node. The slots of a class start at the index of that class.
	sessionSlotCount = int(TransferClass) + transferSessionCount
)

// selectSlot returns the slot for a stream of class: the first of those with the fewest streams.
func (n *nodeState) selectSlot(class Class) *sessionSlot {
	selected := &n.slots[class]
	for index := int(class) + 1; class == TransferClass && index < sessionSlotCount; index++ {
		if slot := &n.slots[index]; slot.streamCount.Load() < selected.streamCount.Load() {
			selected = slot
		}
	}
	return selected
}
