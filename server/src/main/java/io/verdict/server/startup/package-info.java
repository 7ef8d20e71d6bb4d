/** What a node does before it serves: it founds or joins a cluster, and checks its disk. */
@NullMarked
package io.verdict.server.startup;

import org.jspecify.annotations.NullMarked;
