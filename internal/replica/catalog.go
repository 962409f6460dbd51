package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/google/uuid"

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
	return slices.ContainsFunc(names, func(name string) bool { return uuid.Validate(name) == nil && name != manifest.LegacyCatalogUUID }), err
}

// RemoveLegacyCatalogGroup removes this node's replica of the group that held the catalog in format 1, if it has one.
func (h *Host) RemoveLegacyCatalogGroup() error {
	directories, listError := h.config.FS.List(h.getPath(tablesDirectory))
	journals, err := h.journal.ListGroups()
	if err := errors.Join(listError, err); err != nil || !slices.Contains(append(directories, journals...), manifest.LegacyCatalogUUID) {
		return err
	}
	return h.RemoveGroup(manifest.LegacyCatalogUUID)
}
