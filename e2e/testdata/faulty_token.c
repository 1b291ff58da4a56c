// A PKCS #11 module that forwards every call to the module in REAL_MODULE. While the file in FAULT_FILE starts with "hang",
// "error", "wrong" or "crash", C_Sign fails in that way.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

typedef unsigned long (*sign_function)(unsigned long, unsigned char *, unsigned long, unsigned char *, unsigned long *);

enum { FUNCTION_COUNT = 68, SIGN_INDEX = 43, CKR_GENERAL_ERROR = 5, CKR_DEVICE_ERROR = 0x30 };

struct function_list {
	unsigned char version[2];
	void *functions[FUNCTION_COUNT];
};

static struct function_list list;
static sign_function real_sign;

static int read_fault(void) {
	FILE *file = fopen(getenv("FAULT_FILE"), "r");
	if (file == NULL) return EOF;
	int fault = fgetc(file);
	fclose(file);
	return fault;
}

static unsigned long sign_with_fault(unsigned long session, unsigned char *message, unsigned long size, unsigned char *signature,
                                     unsigned long *signature_size) {
	int fault = read_fault();
	while (fault == 'h') pause();
	if (fault == 'c') _exit(3);
	if (fault == 'e') return CKR_DEVICE_ERROR;
	unsigned long result = real_sign(session, message, size, signature, signature_size);
	if (fault == 'w' && signature != NULL) signature[0] ^= 1;
	return result;
}

unsigned long C_GetFunctionList(struct function_list **result) {
	void *module = dlopen(getenv("REAL_MODULE"), RTLD_NOW);
	if (module == NULL) return CKR_GENERAL_ERROR;
	unsigned long (*get_function_list)(struct function_list **) = dlsym(module, "C_GetFunctionList");
	if (get_function_list == NULL || get_function_list(result) != 0) return CKR_GENERAL_ERROR;
	list = **result;
	real_sign = list.functions[SIGN_INDEX];
	list.functions[SIGN_INDEX] = sign_with_fault;
	*result = &list;
	return 0;
}
