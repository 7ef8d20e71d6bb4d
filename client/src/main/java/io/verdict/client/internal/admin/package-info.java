/** The protocol of the admin client's calls. It is not public API. */
@NullMarked
package io.verdict.client.internal.admin;

import org.jspecify.annotations.NullMarked;
