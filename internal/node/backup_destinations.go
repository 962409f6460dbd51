package node

import (
	"path/filepath"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/storage/objectstore"
)

func openBackupDestinations(cluster *config.Config) (stores []*objectstore.Store, err error) {
	for _, destination := range cluster.BackupDestinations {
		options := objectstore.Config{
			Name: destination.Name, IsReadOnly: destination.ReadOnly, URL: destination.URL,
			Region: destination.Region, AccessKeyID: destination.AccessKeyID, SecretAccessKey: destination.SecretAccessKey,
		}
		if destination.Directory != "" {
			if options.Directory, err = filepath.Abs(cluster.ResolvePath(destination.Directory)); err != nil {
				return nil, err
			}
		}
		store, err := objectstore.New(options)
		if err != nil {
			return nil, err
		}
		stores = append(stores, store)
	}
	return stores, nil
}
