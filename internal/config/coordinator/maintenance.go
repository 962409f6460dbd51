package coordinator

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// minDefragmentBytes excludes small databases: compaction frees pages for reuse, so their size stays flat,
// and a defragmentation blocks the member while it runs.
const minDefragmentBytes = 1 << 30

// getMaintenanceDelay is random so that the members rarely defragment at the same time.
func getMaintenanceDelay() time.Duration { return time.Minute + rand.N(time.Minute) }

// reclaimSpace shrinks a large, mostly unused database file, and then clears this member's NOSPACE
// alarm, which would otherwise refuse writes until an operator did so.
func reclaimSpace(ctx context.Context, server *etcdserver.EtcdServer, logger *slog.Logger) {
	sizeBytes, usedBytes := server.Backend().Size(), server.Backend().SizeInUse()
	if sizeBytes >= minDefragmentBytes && usedBytes < sizeBytes/4 {
		err := server.Defragment()
		logger.Info("defragmented the database", "size_bytes", sizeBytes, "used_bytes", usedBytes, "error", err)
	}
	if server.Backend().Size() > quotaBytes/2 {
		return
	}
	for _, alarm := range server.Alarms() {
		if alarm.Alarm == etcdserverpb.AlarmType_NOSPACE && alarm.MemberID == uint64(server.MemberID()) {
			_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			logger.Info("cleared the NOSPACE alarm", "error", err)
		}
	}
}
