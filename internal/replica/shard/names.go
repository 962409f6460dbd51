package shard

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// SetTableFinder lets errors and logs name tables. findTable returns nil for an unknown UUID, and must take no lock.
func (c *Client) SetTableFinder(findTable func(tableUUID string) *schema.Table) {
	c.findTable.Store(&findTable)
}

// GetTableName returns the qualified name of a table, or tableUUID if this node does not know it.
func (c *Client) GetTableName(tableUUID string) string {
	if findTable := c.findTable.Load(); findTable != nil {
		if table := (*findTable)(tableUUID); table != nil {
			return table.GetQualifiedName()
		}
	}
	return tableUUID
}

// DescribeGroup is GroupID.String with the name of the table.
func (c *Client) DescribeGroup(group manifest.GroupID) string {
	return manifest.GroupID{Table: c.GetTableName(group.Table), Shard: group.Shard}.String()
}
