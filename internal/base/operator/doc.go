// Package operator tells the operator of a cluster without credentials from everybody else who reaches its ports.
// Through a proxy or a tunnel those come from loopback too, so the proof is a token in a file that only the nodes' user can read.
//
// The commands never send the token itself. They sign one request's method, route, parameters and body, and the
// signature is good for a minute. So a program that has taken a node's port can at most pass that one command on.
//
//	err := operator.Prove(request, transport) // in the client
//	err = token.CheckSignature(request)       // in the node
//
// # Where the token is
//
//	The nodes were started   The token is in                              Links need it
//	-----------------------  -------------------------------------------  --------------------------------------------
//	by up, all on 127.0.0.1  DIR/operator.token                           yes
//	otherwise                operator.token beside the topology, if you   yes
//	                         have put one there for all nodes
//	                         or else                                      yes, but on Linux not those of the same
//	                         ~/.cache/sluice/CLUSTER.operator.token       user's nodes. With --trusted-network, no:
//	                                                                      whoever reaches a node can pose as another,
//	                                                                      and delete.
//
// GET /-/operator names the file and the token's SHA-256. For scripts, all of a user's nodes also take the token in
// ~/.cache/sluice/operator.token. That folder follows $XDG_CACHE_HOME, and is in ~/Library/Caches on macOS.
package operator
