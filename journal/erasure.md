# Erasure
