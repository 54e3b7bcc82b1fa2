# Certificates miss added machines

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- Run `certs --alias NAME`, then `machine add HOST --roots 1 --credentials`. Clients fail their handshake with the new root. `auth.IssueNodes` passes no aliases.
- Add three machines, and grow. Renew the authority with the first topology file. All steps exit 0, also `--drop-old-authority`, and open links stay. After the root's restart a shard is missing. `Issue` and `DropOldAuthority` look only at the file's nodes.

**Fix.** None was tried. Both commands should read the certificates that are in the folder.

**Test.** `TestAnAddedRootHasTheAlias`, `TestAnAuthorityStaysWhileAnAddedNodeNeedsIt`, expected to fail.
