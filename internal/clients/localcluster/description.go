package localcluster

import (
	"encoding/json"
	"os"
	"path/filepath"

	"lodestone.example/lodestone.git/internal/foundation/durable"
)

// DescriptionFileName lists the processes of a ready cluster. It is absent at other times.
const DescriptionFileName = "cluster.json"

// Description is the content of cluster.json.
type Description struct {
	Nodes        []ProcessDescription `json:"nodes"`
	Coordinators []ProcessDescription `json:"coordinators"`
}

// ProcessDescription is one node or coordinator in cluster.json.
type ProcessDescription struct {
	Name          string   `json:"name"`
	Zone          string   `json:"zone,omitempty"`
	Shard         int      `json:"shard,omitempty"`
	HTTP          string   `json:"http,omitempty"`
	Native        string   `json:"native,omitempty"`
	Endpoint      string   `json:"endpoint,omitempty"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

func (c *Cluster) writeDescription() error {
	var description Description
	for _, node := range c.Nodes {
		description.Nodes = append(description.Nodes, ProcessDescription{Name: node.Name, Zone: node.Zone, Shard: node.Shard, HTTP: node.HTTPAddress,
			Native: node.NativeAddress, PID: node.GetPID(), DataDirectory: node.DataDirectory, Command: node.Command})
	}
	for _, member := range c.Coordinators {
		description.Coordinators = append(description.Coordinators, ProcessDescription{Name: member.Name, Zone: member.Zone, Endpoint: member.Endpoint,
			PID: member.GetPID(), DataDirectory: member.DataDirectory, Command: member.Command})
	}
	data, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteLocalFile(filepath.Join(c.Directory, DescriptionFileName), append(data, '\n'), 0o644)
}

func (c *Cluster) removeDescription() { _ = os.Remove(filepath.Join(c.Directory, DescriptionFileName)) }
