package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

// The name of a destination does not show that a node sees the same objects as before: a mount point exists without its volume. So a
// destination has a random ID, which the catalog keeps with each table that has backups there, and no write precedes its check.

const (
	// identityPrefix and the ID are the key of an object whose content has no meaning. Statements that begin at once can each create one.
	identityPrefix = ".identity/"
	// probeTimeout bounds the first request to a destination whose absence must not stall a statement.
	probeTimeout = 10 * time.Second
)

func (s *Service) hasClusterIDs() bool { return s.Host.GetFormatVersion() >= clusterformat.Version5 }

// getClusterID names the history of this cluster. A clone differs by its topology, and a cluster from the same cluster file by its catalog.
func (s *Service) getClusterID() string {
	sum := sha256.Sum256([]byte("backup cluster ID\x00" + s.Topology.ClusterID + "\x00" + s.Catalog.GetState().DigestKey))
	return strings.TrimSuffix(fmt.Sprintf("%s-%x-%s", s.Topology.ClusterName, sum[:6], s.Topology.CloneID), "-")
}

func listDestinationIDs(ctx context.Context, store *objectstore.Store, timeout time.Duration) (ids []string, _ error) {
	ctx, cancel := limitRequest(ctx, store, timeout)
	defer cancel()
	keys, err := store.List(ctx, identityPrefix)
	for _, key := range keys {
		if id := path.Base(key); !strings.Contains(id, ".") { // The others are temporary files.
			ids = append(ids, id)
		}
	}
	return ids, err
}

// proveDestination fails unless store is the destination in which the tables of the catalog have their backups, and above all table.
// It returns the IDs of store. A table that has none, because its backups precede cluster format version 5, has markers.
func (s *Service) proveDestination(ctx context.Context, store *objectstore.Store, table *ddl.Table, timeout time.Duration) ([]string, error) {
	ids, err := listDestinationIDs(ctx, store, timeout)
	if err != nil {
		return nil, err
	}
	users := []*ddl.Table{table}
	if table.BackupDestinationIDs[store.Name] == "" {
		users = slices.DeleteFunc(s.Catalog.GetState().ListTables(), func(other *ddl.Table) bool { return !slices.Contains(other.BackupDestinations, store.Name) })
	}
	var missingKey string
	for _, user := range users {
		if id := user.BackupDestinationIDs[store.Name]; slices.Contains(ids, id) {
			return []string{id}, nil
		} else if id != "" {
			missingKey = identityPrefix + id
		}
	}
	if len(users) == 0 || missingKey == "" && len(ids) > 0 {
		return ids, nil
	}
	for _, user := range users {
		if user.BackupDestinationIDs[store.Name] == "" {
			if listing, err := listDeletes(ctx, store, user.Definition); err != nil || len(listing.markerKeys) > 0 {
				return ids, err
			}
		}
	}
	if missingKey == "" {
		missingKey = getMarkerKey(users[0].Definition, "*")
	}
	return nil, errcode.New(errcode.BadArguments, "node %s does not find %s in backup destination %s, so that is not mounted, or is not the location of the earlier backups of %s",
		s.NodeName, missingKey, store.Name, ddl.GetName(users[0].Definition))
}

// ensureDestinationID returns one of ids, those of a proven store, or creates one. It returns none before cluster format version 5.
func (s *Service) ensureDestinationID(ctx context.Context, store *objectstore.Store, ids []string) (string, error) {
	switch {
	case !s.hasClusterIDs():
		return "", nil
	case len(ids) > 0:
		return ids[0], nil
	}
	id := rand.Text()
	return id, writeObject(ctx, store, identityPrefix+id, store.Name)
}

// renewDestinationID gives the identity of a proven store the present time, so that a removal of old objects by age spares it.
// It creates no file in a directory, whose volume can have been unmounted since the proof.
func renewDestinationID(ctx context.Context, store *objectstore.Store, id string) error {
	if store.Directory != "" {
		return os.Chtimes(filepath.Join(store.Directory, identityPrefix, id), time.Time{}, time.Now())
	}
	return storeObject(ctx, store, identityPrefix+id, store.Name, false)
}

// destinationProbe is what a destination has of one lineage.
type destinationProbe struct {
	deletesListing
	store *objectstore.Store
	ids   []string
	err   error
}

// probeDestinations returns a probe for each destination of the cluster file. It waits for an absent one once in a statement.
func (r *statementRun) probeDestinations(ctx context.Context, table *ddl.Table) (probes []destinationProbe) {
	if r.probes == nil {
		r.probes = make([]destinationProbe, len(r.Destinations))
		_ = runForEach(ctx, len(r.probes), len(r.probes), func(ctx context.Context, index int) error { // The statement notices a cancellation.
			probe, timeout := &r.probes[index], probeTimeout
			if probe.store = r.Destinations[index]; probe.store == r.location.store {
				timeout = objectTimeout
			}
			probe.ids, probe.err = listDestinationIDs(ctx, probe.store, timeout)
			return nil
		})
	}
	for _, probe := range r.probes {
		if probe.store != nil && probe.err == nil {
			probe.deletesListing, probe.err = listDeletes(ctx, probe.store, table.Definition)
		}
		if probe.store != nil {
			probes = append(probes, probe)
		}
	}
	return probes
}

// assignDestinations gives record, that of a backup, the destinations that can have backups of its lineage. The restored table records its
// deletes in those. The backup does not know the destinations of later backups.
func (r *statementRun) assignDestinations(ctx context.Context, record *ddl.Table, probes []destinationProbe) error {
	present, dropped := r.Catalog.GetState().ListLineage(record.Definition.GetLineageUUID())
	isListed := map[string]bool{}
	for _, table := range slices.Concat(present, dropped, []*ddl.Table{record}) {
		for _, name := range table.BackupDestinations {
			isListed[name] = true
		}
	}
	ids := map[string]string{}
	for _, probe := range probes {
		switch name := probe.store.Name; {
		case probe.store.IsReadOnly:
		case len(probe.markerKeys) > 0:
			id, err := r.ensureDestinationID(ctx, probe.store, probe.ids)
			if ids[name] = id; err != nil && probe.store == r.location.store {
				return err
			} else if err != nil {
				ids[name] = ""
			}
		case probe.err != nil, isListed[name] && len(probe.ids) == 0: // It cannot show that it has none.
			ids[name] = ""
		}
	}
	record.BackupDestinations = slices.Sorted(maps.Keys(ids))
	maps.DeleteFunc(ids, func(_, id string) bool { return id == "" })
	record.BackupDestinationIDs = ids
	return nil
}
