# shellcheck shell=bash disable=SC2034
# What hosts.sh adds to the defaults in conf/, for a machine that a relay shares with 25 peers.

# Dozens of JVMs share the cores, so each is told to start few threads.
peer_flags="-XX:ActiveProcessorCount=2"

relay_flags=""
relay_options=()
