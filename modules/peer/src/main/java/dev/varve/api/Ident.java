package dev.varve.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Overrides the names that {@link Records} derives. On a record it gives the namespace of its
 * attributes, such as {@code "claim"}. On a component it gives the whole attribute, such as {@code
 * "party/name"} or, to follow refs backwards, {@code "claim/_parties"}. On an enum it gives the one
 * namespace whose keywords are its constants.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
public @interface Ident {
  String value();
}
