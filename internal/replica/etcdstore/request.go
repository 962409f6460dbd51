package etcdstore

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// request is a transaction of the group whose keys start with prefix.
type request struct {
	prefix      string
	transaction *registry.Transaction
}

// runRequests executes requests in one call. Several become nested transactions, each with its own guard.
func runRequests(ctx context.Context, kv clientv3.KV, requests []request) ([]registry.Result, error) {
	nested := make([]clientv3.Op, len(requests))
	for index, request := range requests {
		nested[index] = request.buildOperation()
	}
	operation := nested[0]
	if len(nested) > 1 {
		operation = clientv3.OpTxn(nil, nested, nil)
	}
	output, err := kv.Do(ctx, operation)
	if err != nil {
		return nil, err
	}
	outer := (*etcdserverpb.TxnResponse)(output.Txn())
	results := make([]registry.Result, len(requests))
	for index, request := range requests {
		response := outer
		if len(nested) > 1 {
			response = outer.Responses[index].GetResponseTxn()
		}
		// Only the outer response has a revision.
		results[index] = request.parseResponse(response, outer.Header.GetRevision())
		results[index].RaftTerm = outer.Header.GetRaftTerm()
	}
	return results, nil
}

func (r request) buildOperation() clientv3.Op {
	var operations []clientv3.Op
	for _, put := range r.transaction.Puts {
		operations = append(operations, clientv3.OpPut(r.prefix+put.Key, string(put.Value)))
	}
	for _, keys := range r.transaction.Deletes {
		if keys.End == "" {
			operations = append(operations, clientv3.OpDelete(r.prefix+keys.Start))
		} else {
			operations = append(operations, clientv3.OpDelete(r.prefix+keys.Start, clientv3.WithRange(r.prefix+keys.End)))
		}
	}
	if r.transaction.CountKeys {
		// etcd answers this from its index in memory, and counts the keys before it filters them.
		operations = append(operations, clientv3.OpGet(r.prefix, clientv3.WithPrefix(),
			clientv3.WithKeysOnly(), clientv3.WithMinModRev(r.transaction.CheckedRevision+1)))
	}
	claimKey, headKey, guard := r.prefix+registry.ClaimKey, r.prefix+registry.HeadKey, r.transaction.Guard
	return clientv3.OpTxn([]clientv3.Cmp{compareValue(claimKey, guard.Claim), compareValue(headKey, guard.Head)},
		operations, []clientv3.Op{clientv3.OpGet(claimKey), clientv3.OpGet(headKey)})
}

func (r request) parseResponse(response *etcdserverpb.TxnResponse, revision int64) registry.Result {
	if !response.Succeeded {
		claim, head := getKey(response.Responses[0]), getKey(response.Responses[1])
		return registry.Result{
			Actual: registry.Guard{Claim: claim.GetValue(), Head: head.GetValue()}, Revision: max(claim.GetModRevision(), head.GetModRevision()),
		}
	}
	result := registry.Result{Succeeded: true, Revision: revision}
	if r.transaction.CountKeys {
		keys := response.Responses[len(response.Responses)-1].GetResponseRange()
		result.KeyCount = int(keys.GetCount())
		for _, key := range keys.GetKvs() {
			result.ModRevisions = append(result.ModRevisions, key.GetModRevision())
		}
	}
	return result
}

// compareValue holds if key has value, or, for a nil value, if key is absent.
func compareValue(key string, value []byte) clientv3.Cmp {
	if value == nil {
		return clientv3.Compare(clientv3.Version(key), "=", 0)
	}
	return clientv3.Compare(clientv3.Value(key), "=", string(value))
}

// getKey returns nil if the key is absent.
func getKey(response *etcdserverpb.ResponseOp) *mvccpb.KeyValue {
	if stored := response.GetResponseRange().GetKvs(); len(stored) > 0 {
		return stored[0]
	}
	return nil
}

func readAll(ctx context.Context, kv clientv3.KV, prefix string) (registry.Result, error) {
	response, err := kv.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return registry.Result{}, err
	}
	result := registry.Result{Succeeded: true, Revision: response.Header.GetRevision(), Keys: make([]registry.KeyValue, len(response.Kvs))}
	for index, stored := range response.Kvs {
		result.Keys[index] = registry.KeyValue{Key: strings.TrimPrefix(string(stored.Key), prefix), Value: stored.Value}
		if result.Keys[index].Key == registry.HeadKey {
			result.HeadStamp = registry.Stamp{CreateRevision: stored.CreateRevision, Version: stored.Version}
		}
	}
	result.HeadStamp.RaftTerm = response.Header.GetRaftTerm()
	return result, nil
}
