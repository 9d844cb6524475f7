"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qBUS##UCvVQfMICid+c#$nx62+a^7lMm6?@sJwk~o=@8UO#^aiE1n(^FHqr|!c=RpM%(0X7=_^#Z7vQ=OHI;I5W*)p"
    b"mD>hi`j$KzG+9eHiSl+Vb%5@Pj2UqCMM^{p{d?UKmQheq@Lh`8Y|dHT&~!rwyMTP=tvX4x>0pMWQn^OOiy>rbW4-NI4p"
    b"FjEJaRN6HH!uc(`Vq|wEqA&D1ZJ)b*<^GQtdi{D%NY!swo@zm1&eh~9nyFT+)E%n7#Cglx>!(Pf1P1bUv!?UyVz8_(3H"
    b"XW~Dzdk(fk0ZhaNod8aZr&XppO1qmBa8|9cK7)0$$5V`9t=G{OrQ8p+urOA{@PjVZ`I!IoxB@<-Q&mSaZE%x-F!bz_l|"
    b"pmQ6}#;@_l`#-L|{z_mdz@@kZjs%kifdbjdZU)|**1`pTV6_R-Q$Q>Bea+VR(J{O#jvyjGm)4a4et-*(^bz8zGm*z!MC"
    b"TuJH1pX|KdK~bw_ynOXGK`6NJeLo0e{QV2Y1lxbx#>@Bbj|LG-4i79#kR)~-uUXc^h?MVp<0QeW1%fcire8M0?fmNzxd"
    b"q#uCwurapudWVm#8l-y_1ZBtZ?SC_bdJVYP`7YqlF`X>{iDFnCsKa`Pu${)zh<v{Br%VGyD;M>Cj)EduB*!*lRjIQ*8e"
    b"qx%E;Z{s0q(XQRniC|_3qu2{DNW!)`iVYed-;*7Wt5FCV2nzdhGneRtYoHkOk#GCj*6lYCGI9zqa3EE8I(P$EQlSvSxH"
    b"3tia=fjb=I{I}7^DW*+lZiJ8BVtj^z2h^BByV)?O(OhA)#!EaY&bmc^#^uY{Fo2kot~YZ_TKj`Ovj<Dj*buBANB?oqy6"
    b"Dvg75U}o!`z52^NgstmLn)W$&NFDMIR!+3(%*$WPA#N~UZ11Woz_3*NwwGX1y$<Rpz*z=Y&%Zpo|EB0V8oE6ZyQo;?4;"
    b"Uhc-?29TFGXJ!d#^5JmZJ~YQy{<dyEn&bY}`V~@A%epnFU^IzRsv8GLYERg$%V-qeuk{_B4ZJW)VibK}``fvvwUl+$oL"
    b"@YgL<uvW8h>2qqAD4Si-v*b<u&;JMNlZMB0|gU2NSCo=b!0Mi9ICB*1umCmr#8DOn<X~CY}BL`=t;2FYx&1FZ7kYz}K("
    b"%cXvBqc={#3b?`^=VRm{zX0;`^zCS588vS!R_JTA_tA4+~Qp9i7@wT0_g`o6!XK+69$37`H0pQR7cE3TEl3bWeC;z&gk"
    b"T+yy&QI^&9Q68Lly99Ri4dY%>xQ4T?mtOZHuSV((KPhavT;*?24T_F&!#>7FZJ^)`I#^RxWt(rgjvyAH+>lUF}`#NikZ"
    b"msdoVwbGFCbXx#uUeb_is-kU0n#brGQqSmb>aqy+fS<o{}Kzv6${zPzCS`UU@f)B5X~ez>x>!C8POuT}sjf8!smnfv?u"
    b"YyN(=vvYEC?nN|OcgUYF_*bb4(8t%8>ka*Lf94M0=O($KpZ<wIqpVhyJCFW5n+dsZ{Ec7O?abZ!)${YS!OzdXKjPclTV"
    b"B%H>;3m9gQ0Idx-9KM$|&o`!vs^Vr_$sbS}}$Zl|pU&J-tEv;1l4Fc|I3+&Oaxjo<sX0g6p~h`6)(<btJ~M1RbH^rk*+"
    b"v7G~H$evjj_;DF9VRh5oEO0kCggMdzrbhMvYKVy`m6I3uT;WS7W6<Ggt*gqxGwDjAzZx4gaP1xDndqb65@74e8?S|a(z"
    b"p||#y9HO~=8L>Tdq{WaLE7c-M{a#@)StxI(MS7lhF&5Z|Nh=lFLY*H>G`yR_Q9(;j3`-RI||(jVDZd~#iI2HzO4sXwQN"
    b"J!XfO^EKD}<%?46vA{DjS#fPD1&<n(-!^1JN{2gk>!2M3c_U(x@UCUtDXyP;e2y<TXU*G_$8p+r$?;14xID9MP(i<Zu!"
    b"6fv<0%9pvywVN-OTAEsbge6znX_Kl8U1&_GXe`FkIl{D^acy;PX}%rT7pllHrmaa{>PjI(Sz{4bx>N|WhM(RVsci|^Sa"
    b"^Q>QFZd;MUhLDgLtvC16?k&adj{p2641WL5%jp5NYnz=SMMe@j;B^APj9nMAcdZ<|kng+Io-ijYw6R5aHlqY9c$~s)`c"
    b"~@NO!*SL=0~9$pg8fEQ*ah_T?L87~XWn5|=4=TX`(6Sp2K>``%m=fdXJlDYX+#-Ko^O00*aZUQ<#hxz8R*SEE5oH12y>"
    b"t8=gQ$1}NZ2FjyxzqV7T}+7(d~?L)Y%mV3vLxZ_kFaoT6GrDRKcrS3>FkAt{m~fRf^jS~OI!P(39=y>wdOz*!ZgFU?Xc"
    b"rQl6Ffh#WH7zwmY=y(Hz*<$~HxY+x64)@D`}=K8rJ+OK0Hd=m@&^d!~>D3m2Cg0qz!gZd3{Im8%!{vKff6+ToC<m~V|{"
    b"g)dMa=F420IqTr7szIuIW4#*_&R^b4?b$f>&?{3J<lt9a+t~zI$nCTwkpFI4AxPikrp{bPee<akUOrV?t9<74Ltfx(II"
    b"`7RY=hE<h5NqE&ji3z5T%t{Q4NQ~(Qx7?VuL}pqDSK(<w9=4X^1&McqLiK+=+}3I4xQVOA%n-imPt^8xalo=fZvmBtc9"
    b"m(ZMgbE5MF4A_4$vrcw>Z3!NYe1;m~=1>@7h!;}8VMzs85v)o|pN7C6pTcNK4h&&rwW^M%8y3o^srKOQur^Bc%ok70(z"
    b"$wo`Jw%uvQBYt$h`d}CyH0=F+LKENNP>0ENxP*~NF$hl@ug%KBoJKXiZ~iuaMaRuBr4!A{N8InA$Ey&zxbe&UVTEG62g"
    b"VrPP$)~MG4$FS(as`U^!qDHXA}n0|`rWnHy^)n{Ql|5MH#pEXx@*=<A|_=QF#T6_f+}xtkdd&Xd^rIdJ&%+iAf$>+oZs"
    b"U;1HYAiT&@6*ade(tPjgV-C&hgAq!pss2ZNS#VgiV78sb{2&40m&(vjK(<H4a0RIGB#1V>#G-9Q#@Y5#Rd?e<VR*;>i6"
    b"*oYKML8&W|`?`x7eo;UUY6W=`g&QkB#WSi$)292%MXacvKfjO5u#Z;p@0}YO{T`y<&*ZM*#)(A|LyShW8V_!6-;<Slk{"
    b"NIXUzEl&VT@Z9u1_W4}2!WhdQ_In4AvmZgT~Lrp$~BuSW=yXZud!UhL0&I?n4ValX|(PUL0@TzniNr`6A!QGTzgg`uE="
    b"mowKj1b|v+=61ZEDXdKT^4y|;08&W*z}OgmDmlPB4QJSbxM3`48&J`QJ5(_pR2r_L3~}8MhF1~E)@mg<hCjmfKz>Ca)n"
    b"{MD@p<Q*<D#d_}O?lEkJ%VyZ+EI(0jwBl(qRse7!$D?w?Oko^GT@g`ec$LPHdOYJk4vsCV2u>yM*UE;sl*?)6TsQ%}X("
    b"!Q(|HR7XFgWANk>cK}yhh|YG%wSeY9@mzNHGreG)_)IUm_@Y;`GoQ||0^W(vZdeEJ`o_jD7`|TSKgaKnPW$69Rh!<hf9"
    b"~Vof&GrWNIU@fkI&9m^;;n~+g#D!DuAi&zHL5x0oN}@UPFOQLg4-A$6DKX<Rm1eoJr_mQd=Gae><*itb_`!RM%dVs&a_"
    b"8B+aL}V;C<ntaj+dh0T8jsL;{&qNKT=@dIY^>e9tCL{&L$T@*pcB4=4T+7{adCV9SHaz*DXBc*8WQ-xOU1SGMpe+o3hR"
    b"!DUDwWdthd4k%QK&&q-P}*XU3tbc$7Ta+{h%5~a(5y`u@+wE*$&G0{o-{O(c7Ex3&H9E{7gwF@DT^<70X+ZLzu<KXI~-"
    b"5E47VE+gW=f6Wt;HG<3lgVoB^qWHz&5<&(zi`*wLH*n=nl|UvAye=sW>8=8r6uXbIKhkFuG&5O^erYBZq@q&c?nPldGE"
    b"u85C3lxx44@fl^d-ii~t<;ZBJil_kYF-{pb?!_|gPtroR733!xF!=uTz@mf{uE1pXQ3TzsS>0cXa@njWEscm%F|qi{=m"
    b")o<v5j6fU80Mv{fzvSSQlZd{7rs1K0KSG?vn61j;WqG1(C_=nMd5E-gAPumLATxUmz*62O4wTNSs=Ol4-&hjlQx~{bkc"
    b"Iy{*5HFx)3>>gq3{5N&-ZCQS0Attdq}OyCvfb8G`#2{P8l!2tS)3oDwqaKqnhzF7eKC$@ep79e7$HruRK*4R6>l}Wk6R"
    b"?*tK$iD&qXW?q@fy1|Xckvb07x|*1!i8j!FP9y5UQB1MqvCp6;e=N1`g*ni_X||!vpNS6o=bZ?j-Ju{7N#rTZ0aY=8@I"
    b"q`_cpXSZ$HlJYY?AoC<6XMuFCbRx!dpl@xf>m%En`{gQJt)I2G!)QO_{tAb<L13y~TGbi^m9xQ6ekvZB7*pe?qh3T|&="
    b"2QS?V{~tmYI;0Li+ALtcBLp*@2cg&_xhY!yA0jXiUtgqe?Z;)r{0HgepSB!A%(w$5D|{_Jcj;STPhN<)(Ue~}+Sc!^YI"
    b"YcnqYNYv&zT*D0U`Awc<2AjbuAElfRMFdF2f)hQKd%h1@g)~b8TAx#B9ALQ#p0@k1Pz9PQ})K?PS%OHx79RU&K#nKD&e"
    b"t0j7WXD3k2L9q=Qv;RYBOvD#Zeg{Lg9ZN}R=q?GEqu%X?Zfc^pNFALZEs`KJpe24XdDi;PCj4Cfmsv#U}AU$2myq<!u*"
    b"#co!qyV3JVetxnKZ1#@=MHceSbv26<spvk4rdN9KgZ))2Vd6T0)HVqKdAsdq~|42U+Vqg(J%;#CI=@+M`yO+(4X7-AtC"
    b"Vh2;Xy2!uvR^kb?OBW{L{B4_f9mByobwEO&7FnX9@Ze_2hz&ub_uO({SJPJLoPy!^K&HN@XHJ&vgLVeNW9U*KzE{dew8"
    b"6itF`3J=)Q3xE%@`Z<m*zFLE~v??VrRrC9SwDW}i%vcVWBQ)vSw<@Nbai@~pTnOq&obh6r(pG-7%Ky|9)U#$P37~D_QD"
    b"J9KB*CI8t-P)O%cc<S&wLzV?H(Z6^9%h9VkRD(JdYOd6-cmc=BMgAc%ZVVC9r4fjcSr|hi{_3!Fm8&e>v;aZ#jH3TXI!"
    b"b5MM%1O95#!h4JQ+*>DOgY|CE&eKM_P5TBUxY6<XtgVimp4<C{sA!_MN{Er~$)YIcI(;qmvFZ5%m4?Z5Hkk*I&-YBBit"
    b"%R=*dR~}4>Q;TJg!RkUoEnICVz7ey{j7E8zKE96Ky_lS%0&kcd|q|DnKsi7-uP|zfySm*fZ?g+HJtxgjVDYx_23^E!+M"
    b"c>LCTG@xMVa*s_#&LURnc#AYmp->r*tKivr1+`@s%{PrA>7>&_FiK=P@BFIipzb0N8`K)AK$re;RE9feXD;BGCy4R26^"
    b"QdUy{SB8jLNbo$D(<MBgzjAxJath+t3w-?t)s&_C"
)


def chances(table: bytes) -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(table)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
