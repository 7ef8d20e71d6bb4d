/** Commits a database transaction and records together, through JDBC's XA interfaces. */
@NullMarked
package io.verdict.jdbc;

import org.jspecify.annotations.NullMarked;
