package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
)

// retryWithNewerCatalog runs attempt again if its error can come from DDL that this node had not yet received.
// attempt reports whether it failed without any effect.
func (e *Engine) retryWithNewerCatalog(ctx context.Context, attempt func() (isRepeatable bool, err error)) error {
	codes := []errcode.Code{
		errcode.UnknownIdentifier, errcode.NoSuchColumnInTable, errcode.IllegalColumn, errcode.UnknownTable, errcode.MetadataMismatch,
	}
	for {
		earlier := e.config.Catalog.GetState()
		isRepeatable, err := attempt()
		if err == nil || !isRepeatable || !slices.Contains(codes, errcode.Get(err)) {
			return err
		}
		state, confirmError := e.config.Catalog.ConfirmAfterError(ctx, err)
		if confirmError != nil || state == earlier {
			return cmp.Or(confirmError, err)
		}
		codes = []errcode.Code{errcode.MetadataMismatch} // The other errors are final once the catalog is confirmed.
	}
}

// confirmFormatError returns err, unless it asks for a finalization that the confirmed catalog has or can have. The error is then
// retryable: a node with an empty disk, or one that was down during the finalization, has the previous version until it receives the catalog.
func (e *Engine) confirmFormatError(ctx context.Context, err error) error {
	cause, isNotFinalized := errors.AsType[clusterformat.NotFinalizedError](err)
	if !isNotFinalized {
		return err
	}
	state, confirmError := e.config.Catalog.ConfirmAfterError(ctx, err)
	if confirmError == nil && state.FormatVersion >= cause.RequiredVersion {
		return errcode.New(errcode.TableIsReadOnly, "node %s had not yet received cluster format version %d; repeat the statement", e.node.Name, state.FormatVersion)
	}
	return cmp.Or(confirmError, err)
}

// CheckDatabase returns an error unless the database exists.
func (e *Engine) CheckDatabase(ctx context.Context, name string) error {
	_, err := catalog.Lookup(ctx, e.config.Catalog, func(state *ddl.State) (struct{}, error) {
		return struct{}{}, state.CheckDatabase(cmp.Or(name, ddl.DefaultDatabase))
	})
	return err
}

func (x *execution) qualify(name sql.TableName) sql.TableName {
	return ddl.Qualify(name, x.session.Database)
}

func (x *execution) resolve(ctx context.Context, name sql.TableName) (*schema.Table, error) {
	name = x.qualify(name)
	return x.config.Catalog.Resolve(ctx, name.Database, name.Name)
}

// tableResolver implements query.Tables.
type tableResolver struct {
	engine *Engine
}

func (r tableResolver) FindVirtualTable(database, name string) *query.VirtualTable {
	if database != ddl.SystemDatabase {
		return r.engine.findNullTable(sql.TableName{Database: database, Name: name})
	}
	return r.engine.systemTables[name]
}

func (r tableResolver) Resolve(ctx context.Context, database, name string) (*schema.Table, error) {
	table, err := catalog.Lookup(ctx, r.engine.config.Catalog, func(state *ddl.State) (*schema.Table, error) {
		qualified := sql.TableName{Database: database, Name: name}
		if named := findNamedQuery(state, qualified); named != nil {
			return named, nil
		}
		return state.Resolve(qualified)
	})
	if err == nil && table.NamedQuery == nil {
		_, err = layout.Get(table) // The planner needs the time zones of the columns.
	}
	return table, err
}

// resolvePartition returns a stored table and the ID of one of its partitions, or the empty string for all.
func (x *execution) resolvePartition(ctx context.Context, name sql.TableName, partition sql.Partition) (*schema.Table, string, error) {
	table, err := x.resolve(ctx, name)
	if err != nil {
		return nil, "", err
	}
	partitionID, err := ddl.GetPartitionID(table, partition)
	return table, partitionID, err
}

// checkClusterNames refuses a statement that names another cluster, after ON CLUSTER or in a Distributed engine.
func (e *Engine) checkClusterNames(statement sql.Statement) error {
	clusterName := e.config.Topology.ClusterName
	if err := topology.CheckClusterName(cmp.Or(statement.GetOptions().Cluster, clusterName), clusterName); err != nil {
		return err
	}
	create, isCreate := statement.(*sql.CreateTable)
	if !isCreate || create.Engine == nil || create.Engine.Name != "Distributed" || len(create.Engine.Arguments) == 0 {
		return nil
	}
	name := sql.ColumnName(create.Engine.Arguments[0])
	if literal, isLiteral := create.Engine.Arguments[0].(*sql.Literal); isLiteral {
		name = fmt.Sprint(literal.Value)
	}
	return topology.CheckClusterName(name, clusterName)
}
