package engine

import (
	"context"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
	"lodestone.example/lodestone.git/internal/statements/query"
	"lodestone.example/lodestone.git/internal/statements/view"
)

func (e *Engine) getViewServices() view.Services {
	return view.Services{Catalog: e.config.Catalog, Ingest: e.config.Ingest, Memory: e.viewMemory}
}

// findInput returns nil if name is a table of another kind.
func (x *execution) findInput(ctx context.Context, name sql.TableName) (*view.Input, error) {
	return catalog.Lookup(ctx, x.config.Catalog, func(state *ddl.State) (*view.Input, error) {
		table, err := state.GetTable(x.qualify(name))
		if err != nil || !table.Definition.IsInput() {
			return nil, err
		}
		return x.getViewServices().NewInput(state, table.Definition.UUID), nil
	})
}

// resolveCurrentColumns is resolveCurrentTable for a name that can also be an input table or a named query, which no shard knows.
func (x *execution) resolveCurrentColumns(ctx context.Context, name sql.TableName) (*schema.Table, error) {
	switch table, err := x.describeTable(ctx, name); {
	case err != nil:
		return nil, err
	case !table.IsInput() && table.NamedQuery == nil:
		return x.resolveCurrentTable(ctx, name)
	}
	if _, err := x.config.Catalog.ConfirmAfterError(ctx, errcode.New(errcode.MetadataMismatch, "it has the columns of table %s", x.qualify(name))); err != nil {
		return nil, err
	}
	return x.describeTable(ctx, name)
}

// findNullTable returns a Null table as one without rows, or nil.
func (e *Engine) findNullTable(name sql.TableName) *query.VirtualTable {
	table := e.config.Catalog.GetState().FindInputTable(name)
	if table == nil || table.Definition.Engine != schema.NullEngine {
		return nil
	}
	return &query.VirtualTable{
		Fields: ddl.ListFields(table.Definition),
		Read:   func(context.Context, query.VirtualRead, func(*column.Block) error) error { return nil },
		ConfirmFields: func(ctx context.Context) error {
			state, err := e.config.Catalog.ConfirmAfterError(ctx, errcode.New(errcode.MetadataMismatch, "it has the columns of table %s", name))
			if err != nil {
				return err
			}
			if current := state.FindInputTable(name); current == nil || current.Definition.UUID != table.Definition.UUID || current.Definition.Version != table.Definition.Version {
				return errcode.New(errcode.MetadataMismatch, "table %s has changed since version %d; retry the query", name, table.Definition.Version)
			}
			return nil
		},
	}
}
