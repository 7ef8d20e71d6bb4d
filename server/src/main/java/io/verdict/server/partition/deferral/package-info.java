/** Lets readers pass slow native transactions. */
@NullMarked
package io.verdict.server.partition.deferral;

import org.jspecify.annotations.NullMarked;
