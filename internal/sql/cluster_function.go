package sql

import (
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// ParseClusterArguments takes a call of cluster or clusterAllReplicas with (cluster, table), (cluster, database.table) or (cluster, database, table).
func ParseClusterArguments(call *Function) (clusterName string, _ TableName, _ error) {
	var names []string
	for _, argument := range call.Arguments {
		switch node := argument.(type) {
		case *Identifier:
			names = append(names, node.Parts...)
		case *Literal:
			text, _ := node.Value.(string)
			if len(call.Arguments) == 2 && len(names) == 1 {
				names = append(names, strings.SplitN(text, ".", 2)...)
			} else {
				names = append(names, text)
			}
		default:
			return "", TableName{}, errcode.New(errcode.NotImplemented, "table function %s accepts only names and strings as arguments", call.Name)
		}
	}
	switch len(names) {
	case 2:
		return names[0], TableName{Name: names[1]}, nil
	case 3:
		return names[0], TableName{Database: names[1], Name: names[2]}, nil
	}
	return "", TableName{}, errcode.New(errcode.NumberOfArgumentsDoesntMatch, "table function %s needs a cluster and a table", call.Name)
}
