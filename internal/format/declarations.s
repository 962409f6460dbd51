// This file lets the package declare functions without a body on architectures for which it has no assembly.
