// Package migrate carries a shard from format 1, in which replicas voted on each sample, to the ordered log.
//
// In format 1 a saved sample is on any two of the three replicas, so no one store need be whole. The log needs
// all three to start equal. So a node with an old store runs these steps before it opens its replica:
//
//  1. The replicas exchange reports, and find the old stores that hold every saved write: the sources.
//  2. The first source unites them into a new store, beside its old one.
//  3. The other sources copy that.
//  4. Once all sources have it, each retires its old store, and starts its log.
//
// No old store changes before step 4, so a crash costs only time. A replica that is no source waits
// until a peer has finished, and is refilled like any that has lost its disk. An old store is deleted only if
// all of it was read into the new one. Any other is set aside.
//
//	migration, err := migrate.Begin(cfg)
//	if migration != nil {
//		err = migration.Run(ctx)
//	}
package migrate
