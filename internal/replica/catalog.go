package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// catalogTimeout bounds one confirmation of the catalog.
const catalogTimeout = 3 * time.Second

// ConfirmTable returns a table from a catalog that has every statement committed before the call.
type ConfirmTable = func(ctx context.Context, tableUUID string) (*manifest.Table, error)

// SetCatalog connects the groups to the catalog, which is opened after the Host.
func (h *Host) SetCatalog(confirm ConfirmTable) { h.catalog.Store(&confirm) }

func (h *Host) confirmTable(ctx context.Context, tableUUID string) (*manifest.Table, error) {
	confirm := h.catalog.Load()
	if confirm == nil {
		return nil, errors.New("the node is starting")
	}
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	return (*confirm)(ctx, tableUUID)
}

// GetRegistry returns this node's access to etcd.
func (h *Host) GetRegistry() *etcdstore.Store { return h.registry }

// HasTableFiles reports whether the data directory has the directory of any table.
func (h *Host) HasTableFiles() (bool, error) {
	names, err := h.config.FS.List(h.getPath(tablesDirectory))
	return slices.ContainsFunc(names, isTableUUID), err
}
